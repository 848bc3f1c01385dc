# LOSS-47: a primary handed a bad block of its log on (partly open)

**Found by** a model, by reading, and then shown on real nodes. A block that one standby had replayed was zeroed, and the primary was killed. That standby won and confirmed commits.
Within a minute both it and the untouched standby were condemned, and the store waited for its operator.

**Cause.** Whenever a standby connects, PostgreSQL fetches the current file of log from its beginning, over the standby's own copy.

**Fix.** Before it votes, a node reads the log since its last check, within the last two files. Its next check would have condemned it for the same damage, but only after it had spread.

**Test.** `test_a_standby_with_a_bad_block_that_it_has_replayed_does_not_win` fails at 988ffa1c.

**Cost.** Each vote waits for `pg_waldump` to read up to 32 MB.

**Tried and failed.** At each start, the part of a timeline's first file before the fork was put back from the parent's file. But a standby that was behind has fetched that file anew too.

**Open.** A sitting primary still hands such a block to a standby that reconnects, which `test_a_standby_that_reconnects_copies_no_bad_block` shows. It matters until that standby's checks and checkpoints have passed the block.
Each standby could keep what it has replayed of the current file, and put it back. That was not tried.
