# STOP-20: a full database kept out healthy coordinators

**Found** by a model that read the journal and the manual for faults that they admit.

**How it showed.** The replicated store takes 400 connections. A busy gateway took up to 20 and a coordinator 8, so about twenty gateways filled it. A coordinator that then had to connect, at its start or after a failover, could not write its heartbeat, and was taken for dead.

**Cause.** Every node connects in the same role, first come, first served, and a pool never shrank.

**Fix.** A pool asks on each new connection how full the server is, by the tightest of the server's, the database's and the role's limits (`store/postgres/pool.py`). Beyond three quarters it keeps no more than two connections, and its statements take turns on those. Beyond nine tenths a gateway keeps no new connection at all. A crowded pool dials once a second, where it used to dial for each statement. This caused [more bugs](stop-new-shut-out-gateway.md).

**Test.** `test_a_coordinator_can_beat_however_many_gateways_want_connections` in `tests/store/test_connections.py` adds busy gateways' pools until one is refused, and then beats within 3 s while all of them, the refused one too, ask for more. Its first form, which allowed 15 s and closed the refused gateway, failed without the fix. It replaces a test that waited until one pool had filled the database, which no pool now does. It runs no coordinator, and not the replicated store at 400.

**Cost.** One more query for most new connections. Gateways can use only nine tenths of the limit, and are slower beyond three quarters. A connection counts until it has asked, so a burst of dials can still fill the server for a moment, and a heartbeat then tries again. Nothing keeps out other programs, or more coordinators than the last tenth has room for.

**Tried and dropped.** Considered and not built:

| Mend | Why not |
| --- | --- |
| A higher `max_connections` | It only moves the limit and costs memory, and a standby must have it before its primary does. |
| Closing idle connections | Busy gateways would still keep a coordinator out. |
| Holding the heartbeat's connection for good | A start or a failover needs a new one. |
| PostgreSQL's reserved connections | They need version 16, and a second role in every installation. |
