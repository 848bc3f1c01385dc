# A sound store node was judged damaged after a clean stop

**Found by** a tester of 0.3.0's fixes, a model.

**How it showed.** A former primary returned, and a check before its first restartpoint reported that `pg_xact` was blank. It voted as empty, and copied the database. Nothing was lost in the runs, though by reading it could be beside an old disk.

**Cause.** [The check](bug-loss-new-blank-outcomes.md) fell back on the control file's `next_xid`, which replay moves on before `pg_xact` is written.

**Fix.** The record is not judged while the last checkpoint is that of a clean stop.

**Test.** `test_a_clean_stops_checkpoint_vouches_for_no_outcome` in `tests/replica/test_blank_outcomes.py`, which failed without the fix. It stages the control file's values.

**Cost.** A record that is damaged while its node is cleanly stopped is found only after that node's next checkpoint, so the node can be elected first.

**Tried and dropped.** Considered and not built: a checkpoint before a second look. After a crash, `next_xid` can be ahead of the replay too.
