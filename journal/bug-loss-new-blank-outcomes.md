# A blank sector of `pg_xact` won an election

**Found by** the second store tester, a model.

**How it showed.** After a power cut, the node with the longest log had 512 zero bytes in PostgreSQL's record of which transactions committed. It was elected: 22 of 25 keys were gone, a revoked one worked, and `store status` exited with 0.

**Cause.** That record has no checksums, and zero means that a transaction never committed. The check of the pages did not read it.

**Fix.** `replica/outcomes.py` looks for a sector with no outcome among the transactions that had ended by the last checkpoint. A crash leaves at most one blank for each connection, so 1,024 are damage. Fewer are damage if one of their rows can still be seen, since a row that has been read notes for itself that it was committed.

**Test.** `test_the_longest_log_does_not_win_with_blank_outcomes` in `tests/replica/test_blank_outcomes.py`, whose first two cases failed without the fix. `test_a_short_blank_is_no_damage_if_nothing_in_it_committed` guards against condemning a sound disk. A test with a real crash was tried for that first, but passed even when every blank counted, so it was dropped. The tester's script now loses nothing.

**Cost.** Each check reads `pg_xact`, at most about 50 MB. A short blank, which is rare, costs a scan of the tables.

**Tried and dropped.** The first version counted only long blanks, and a test with 50 transactions in the sector still lost them. Counting every blank would condemn all three sound disks after an unlucky crash. `track_commit_timestamp` would give a second record, but was only considered: by my understanding it is written before the log is flushed, so a crash can make the two disagree.

**Left open.** A blank is missed if under 1,024 of its sector's transactions had ended and none of their rows had been read, which the test's last case shows as an expected failure. So are flipped bits in `pg_xact`.
