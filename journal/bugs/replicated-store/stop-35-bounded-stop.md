# STOP-35: a store node outlived SIGTERM (partly open)

**Found by** a model, once, on an overloaded machine. [The cause was never traced](stop-new-store-node-outlives-sigterm.md). PostgreSQL and Patroni ran on, as they would if a task had swallowed its cancellation.

**Fix.** A stopping node cancels its remaining tasks again every 2 s. After 45 s a thread ends the process, and the tether ends its programs.

**Test.** `test_a_node_ends_after_sigterm_whatever_holds_it` plants a task that swallows a cancellation, and one that blocks the event loop. The original hang was not reproduced.

**Cost.** A stop that is cut short counts as a crash.

The election that once took over 40 s was not reproduced.

## Another program's savepoints

After a power cut, a node opens only if it has the log from before a transaction's 65th savepoint, and it keeps a gigabyte.
The primary now looks after each 64 MB of log. If other programs are amid writes twice running, it takes a checkpoint, and if that meets such a transaction, it ends them all. PostgreSQL 15 does not say which it is.

The test is `test_another_programs_savepoints_are_ended_before_they_outlast_the_log`. This prevents the state and does not cure it, so `test_a_database_opens_though_savepoints_have_outlasted_its_log` still fails.

A program that calls itself `enbanc` was spared. It is now noticed by the checkpoints that meet it, and after five more every writing transaction is ended. That is the test's second case.

**Cost.** Those programs lose their open transactions, and in that last case enbanc repeats its own. Each look reads the log since the last checkpoint.

**No cure was found.** A standby opens only at a complete list or a shutdown's checkpoint, and only a primary writes either. Recovering as a primary lengthens the log before the vote, which caused [LOSS-25](loss-25-own-recovery.md).

## Cuts behind a relay (open)

**Tried and failed.** On PostgreSQL 15, a connection was left between preparing and running a statement, with `statement_timeout`, `lock_timeout`, `idle_session_timeout`, `idle_in_transaction_session_timeout` and `client_connection_check_interval` at 1 or 2 s.
After 8 s it was still `active`, waiting for its client. asyncpg ends a preparation with Flush, and the server starts its idle timers only at Sync. A fix needs a driver that sends Sync there, or PostgreSQL 17's `transaction_timeout`. Neither was tried.
