# WRONG-49: the status was clean beside a dead gateway, a half-connected server or a hung twin

**Found by** a model that followed 988ffa1c's rolling restart.

**How it showed.** `enbanc status` exited with 0 with two of three gateways dead, and `worker status` let a firm stop its only working server.

**Cause.** Health was judged from whoever was present, and a server that owed nothing counted as well.

**Fix.** Coordinators report the gateways that they hear, and the store remembers them as it does coordinators. A gateway or server is expected at every coordinator. A worker reports an overdue pass itself, and then covers for no twin. A worker of 0.4.0 does not.

**Tests.** `test_a_frozen_gateway_is_missed_until_it_is_back`, `test_a_server_that_reaches_only_some_coordinators_is_named`, `test_a_twin_in_an_overdue_pass_is_silent_and_gives_no_cover`.

**Cost.** A retired gateway needs `--forget`. Gateways that share both certificate and name count as one.
