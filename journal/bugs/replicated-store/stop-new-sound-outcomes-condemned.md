# A sound store node was judged damaged after a clean stop

**Found by** a tester of 0.3.0's fixes, a model.

**How it showed.** A former primary returned, and a check before its first restartpoint reported that `pg_xact` was blank. It voted as empty, and copied the database. Nothing was lost in the runs, though by reading it could be beside an old disk.

**Cause.** The first check of that record fell back on the control file's `next_xid`, which replay moves on before `pg_xact` is written.

**Fix.** [The present check](loss-new-blank-outcomes.md) goes by places in the log, and asks for a commit only if it precedes the last checkpoint.

**Test.** `test_after_a_clean_stop_only_a_damaged_record_is_condemned` and `test_a_primary_that_stopped_cleanly_and_replays_later_checkpoints_is_sound` in `tests/replica/test_blank_outcomes.py`.

**Tried and dropped.** Not judging the record while the last checkpoint was that of a clean stop. It ended the false alarm, but a record that was damaged during the stop could then win an election.
