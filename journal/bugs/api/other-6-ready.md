# OTHER-6: `/ready` gave 200 while no session could start

**Found by** the clients and operator testers, both models.

**How it showed.** It gave 200 through an outage of the store, on a full disk, and at `max_sessions`.

**Cause.** It asked only whether a coordinator hears every firm.

**Fix.** It also needs a coordinator whose heartbeat reaches the store, and room for a session. `/health` now gives 503 whenever the gateway is cut off, so that balancers leave it (D12).

**Test.** The two `test_ready_is_refused_*` in `tests/gateway/test_endurance.py`, which failed without the fix. One line of `test_a_gateway_cut_off_from_the_cluster_sends_clients_elsewhere` now expects 503 of `/health`.

**Cost.** `/ready` also gives 503 while every coordinator is starved of processor time.

**Tried and dropped.** Nothing else was tried.
