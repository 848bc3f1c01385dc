# LOSS-9, LOSS-12 and LOSS-20: a backup was not one moment

**Found by** the leads tester (LOSS-9), the review tester (LOSS-12) and the operator tester (LOSS-20), all models. A second operator tester, also a model, found the idempotency key's case.

**How it showed.** A PostgreSQL backup skipped a confirmed session. A full backup missed a cancellation from before its printed time. A backup over a slow link never ended. One failed, or lost a session, when a deleted session's idempotency key was used again meanwhile.

**Cause.** The copy followed the live store by `number`, with no end fixed and no snapshot. PostgreSQL hands numbers out before the commit, and the time was taken after the endings had been read. The copy of endings for a record of removals had the same cursor.

**Fix.** Ended sessions, which change only by deletion, are copied first, up to a number fixed at the start. Then the time is taken and one snapshot is opened, from which come the tombstones, every session that is still missing, and all other tables. On PostgreSQL a barrier on the same server makes the snapshot durable before it is read. A lost snapshot starts the backup again, up to twice.

**Test.** In `tests/store/test_restores.py`: `test_a_backup_holds_a_session_that_committed_after_one_with_a_higher_number`, `test_a_backup_ends_and_is_one_moment_while_sessions_keep_starting_and_ending` and `test_an_idempotency_key_can_pass_to_a_new_session_during_a_backup`, which failed without the fix. The second failed there by never ending, so its check of the printed time was not seen to fail by itself. `test_a_backup_begins_again_when_it_loses_its_moment` crashes the server.

**Cost.** For 10,000 sessions, one run each on a busy machine: a backup took 2.8 s against 2.3 s, a restore 2.6 s against 1.9 s, and a move 4.1 s against 3.0 s, digest and checks included. While the snapshot is held, old rows cannot be cleaned up.

**Tried and dropped.** Considered and not built: one snapshot for the whole copy. Every append leaves a dead row of `live`, and none could be pruned for as long as a large backup takes.
