# A power cut amid many subtransactions left the store down

**Found by** a tester of the store's disks, a model.

**How it showed.** An outside SQL client had over 64 subtransactions open at the last checkpoint when all three nodes lost power. No primary was chosen. enbanc itself makes none in PostgreSQL.

**Cause.** The checkpoint's list of running transactions has overflowed, and a standby then lets nobody in until its primary logs a complete one.
Every node recovers as a standby that follows nobody, so it waits for ever, and the election needs its vote. If the transaction outlasts the standbys' checkpoints, all three wait.

**Fix.** Before a start, `replica/savepoints.py` reads the lists since the last checkpoint with `pg_waldump`. If none is complete, it finds an earlier checkpoint whose list is, and names it in a `backup_label`, as `pg_rewind` does.
Replay must still reach the control file's minimum recovery point, so a former primary first replays once to get one. Nothing is added to the log, and the pages are checked as ever.
The seal of `pg_xact` can then be ahead of the checkpoint, so its check asks for a restartpoint first.

**Test.** `test_the_store_opens_after_a_power_cut_amid_savepoints` stops all three nodes in this way, under load. With the fix taken out, the store did not open in 120 s amid 70 savepoints. The case of 64 passes either way, as it should.
It replaces a test that had only the primary in that state, and only read its log.

**Cost.** One `pg_waldump` of the log since the last checkpoint at each start.

**Tried and dropped.** Counting such a node as a lost disk was only considered: beside one old disk it would lose commits, and it does nothing for three such nodes.
Recovering as a primary would lengthen the log, which the election cannot allow. The first version looked for "subxid overflowed", where PostgreSQL 15 prints "subxid ovf". Only 15 was run.

**PostgreSQL 17 and later** begin each checkpoint with a record, `CHECKPOINT_REDO`, which was taken for a complete list, so the store stayed down. Only the three kinds of record that matter are now read.
The same scene then failed on 18, for a reason that every version has: `pg_waldump` learns the size of a file from the first that the folder lists, and gives up if that is a blank spare. It is now given the files by name.
Deleting the module, and forbidding other programs to write, was weighed: a rule in the manual would not bring the store back after someone's session in `psql`.

**Left open.** The earlier checkpoint's log may be gone, if the transaction has lasted for a gigabyte of it. `test_a_database_opens_though_savepoints_have_outlasted_its_log` removes that log from a real node, and is an expected failure.
No fix was attempted. Keeping the log for as long as such a transaction lasts would let it fill all three disks.
