# LOSS-19: a former primary that returned late idled for 300 s

**Found by** the store tester, a model.

**How it showed.** After 1.2 GB of log it was still catching up at 120 s.

**Cause.** `pg_rewind` succeeds although the primary no longer has the log that the result must replay. The database then never opens, which looks
like a long recovery.

**Fix.** After a rewind the node checks that it has every file of log from its starting point on, each on the right timeline. If not, it copies at
once. The tester's case now takes 11 s.

**Test.** `test_a_former_primary_whose_log_is_gone_copies_at_once` in `tests/replica/test_rejoining.py`, which timed out on 0.2.0's nodes.

**Cost.** The rewind is still wasted.

**Tried and failed.** Checking the files' numbers alone passed the tester's case and failed the test: the rewind keeps the old timeline's file at the
fork, and the new one's was missing.
