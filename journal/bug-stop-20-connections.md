# STOP-20: a full database keeps out healthy coordinators

**Not fixed.**

**Found** by a model that read the journal and the manual for faults that they admit.

**How it shows.** The replicated store takes 400 connections. A busy gateway needs up to 20 and a coordinator 8, so about
twenty gateways fill it. A coordinator that must then connect, at its start or after a failover, is refused and cannot write
its heartbeat. The others take a missing heartbeat for death.

**Cause.** Every node connects in the same role, first come, first served, and a pool never shrinks. Nothing keeps room for heartbeats.

**Test.** `test_a_coordinator_can_beat_after_a_gateway_has_filled_the_database` in `tests/store/test_connections.py`, a strict `xfail`.
An ordinary PostgreSQL has room for 8 connections. One pool fills it in a burst and falls idle, and a heartbeat from another then fails with
"remaining connection slots are reserved". It failed in five runs of five, and passed when the server had room for 27 more.
It shows the refused heartbeat. It does not run coordinators to show the takeover, nor the replicated store at 400.

**Mends considered.** None was built.

| Mend | Why not |
| --- | --- |
| A higher `max_connections` | It only moves the limit and costs memory, and a standby must have it before its primary does. |
| Closing idle connections | It would pass the test, but busy gateways would still keep a coordinator out. |
| Connections reserved for heartbeats | This would remove the cause. It needs a role of its own, in the replicated store and in a consortium's own database, which is no small change. |

Until then, keep 20 for each gateway and 8 for each coordinator within the limit.
