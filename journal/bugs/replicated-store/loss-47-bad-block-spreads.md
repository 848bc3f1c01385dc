# LOSS-47: a primary handed a bad block of its log on

**Found by** a model, by reading, and then shown on real nodes. A block that one standby had replayed was zeroed, and the primary was killed. That standby won and confirmed commits.
Within a minute both it and the untouched standby were condemned, and the store waited for its operator. A sitting primary did the same to any standby that reconnected.

**Cause.** Whenever a standby connects, PostgreSQL fetches the current file of log from its beginning, over the standby's own copy.

**Fix.** Before it votes, a node reads the log since its last check, within the last two files.
Each standby also copies what it receives of its last two files into `spare-log`. It compares the two twice a second, and before it starts, votes or is condemned.
The copy goes back only if `pg_waldump` cannot read the file without it, and can with it. So it needs no flush, and a bad copy does no harm.

**Tests.** `test_a_standby_with_a_bad_block_that_it_has_replayed_does_not_win` and `test_a_standby_that_reconnects_copies_no_bad_block`.
The copy also mends a standby's own bad block, so the tests that need one now remove the copy too.
The first test failed once on a busy machine, with a vote that named no damage. That standby had just reconnected for a slow disk, which probably fetched the good block again; its files were gone before they could be read. The test now spoils the block again once the primary is dead.

**Cost.** Each vote waits for `pg_waldump` to read up to 32 MB, and for the comparison. A standby writes its log a second time, unflushed, and keeps about 32 MB of it.

**Tried and failed.** At each start, the part of a timeline's first file before the fork was put back from the parent's file. But a standby that was behind has fetched that file anew too.
A relay that asks only for the log after the standby's own would be exact. It was not built, since every commit would pass through Python.

**Limits,** from reading. The copy is about 0.15 s behind. Damage that lies wholly within a record that spans two files is not mended. A standby that never had the block cannot replay past it.
