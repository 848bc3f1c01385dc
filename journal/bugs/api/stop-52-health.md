# STOP-52: a gateway that reached no coordinator stayed healthy

**Found by** a model that put a firewall rule before one gateway of 988ffa1c.

**How it showed.** It refused every draft, and the balancer kept sending lawyers there.

**Cause.** Any answer from the store counted as proof that the gateway was not cut off.

**Fix.** `/health` fails once the store has shown eight heartbeats of coordinators while the gateway heard none. The other gateways' status misses it, by WRONG-49's rule.

**Test.** `test_a_gateway_that_reaches_no_running_coordinator_is_not_healthy`.

**Cost.** If no gateway reaches the running coordinators, a balancer drops them all, and stored drafts cannot be read through it.
