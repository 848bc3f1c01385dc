# A standby could not follow a primary that had restarted with a torn record

**Found by** the test that ran after [another had failed](stop-new-slow-recovery-examined.md).

**How it showed.** For two minutes a standby asked for the log from 0/6000000, and the idle primary's ended at 0/58B0208. The standby then copied the database.

**Cause.** The primary had sent the torn part just before its promotion. It pads its log up to its vote for that reason, but this vote was cast before PostgreSQL had tried to follow anybody. Only from then on does PostgreSQL count the torn part, as received.

**Fix.** It pads up to what it counts as received, too.

**Test.** `test_a_new_primary_covers_a_torn_record_that_its_vote_left_out` in `tests/replica/test_recovery.py` failed without the fix. It uses a stand-in with that run's numbers; the race was not repeated on real nodes.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
