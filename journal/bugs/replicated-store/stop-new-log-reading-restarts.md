# Replay cancelled a standby's reading of the log, and each try began again

**Found by** a tester of earlier fixes, a model.

**How it showed.** Another client of the database wrote 3 MB records of log. A standby that restarted under load stayed "catching up" for the 120 s that it was watched.

**Cause.** Replay cancels a query that holds it up for 500 ms. One cancelled query ended the whole check, and the next began at the seal.

**Tried.** Only that query is repeated, as in the check of the pages.

**Test.** `test_a_reading_that_replay_cancels_goes_on_where_it_was` failed without it. It uses a stand-in for PostgreSQL.

**That failed to end it.** With the tester's workload, at a load of 150, one restart met no conflict, and the next was still catching up after 51 s and 24 conflicts. The change is kept, since it never loses what it has read.
`pg_walinspect` writes out every byte of such a record as text, and no query can cover less than one record. The likely cause is that this alone outlasts the 500 ms.

**Fix.** Until a node's first check has passed, replay waits up to ten minutes for a query. The node cannot vote before that check anyway.
With three records of 40 MB, a standby was still catching up after 60 s and 68 conflicts. It now took 9 s, in one run each.

**Test.** `test_a_standby_restarts_under_load_after_a_very_large_record`.

**Left.** Replay can still cancel the later checks of a node in service, which then wait until the load eases.
