# Replay cancelled a standby's reading of the log, and each try began again

**Found by** a tester of earlier fixes, a model.

**How it showed.** Another client of the database wrote 3 MB records of log. A standby that restarted under load stayed "catching up" for the 120 s that it was watched.

**Cause.** Replay cancels a query that holds it up for 500 ms. One cancelled query ended the whole check, and the next began at the seal.

**Tried.** Only that query is repeated, as in the check of the pages.

**Test.** `test_a_reading_that_replay_cancels_goes_on_where_it_was` failed without it. It uses a stand-in for PostgreSQL.

**That failed to end it.** With the tester's workload, at a load of 150, one restart met no conflict, and the next was still catching up after 51 s and 24 conflicts. The change is kept, since it never loses what it has read.
`pg_walinspect` writes out every byte of such a record as text, and no query can cover less than one record. The likely cause is that this alone outlasts the 500 ms.

**Left open.** The node is out of service until the load eases. No write of enbanc's own is known to cause it. It has no test, since it depends on the machine's speed.
Pausing replay for that query, or a longer delay, was only considered: a node cannot vote until it has replayed its log, and a pause outlives a check that is killed.
