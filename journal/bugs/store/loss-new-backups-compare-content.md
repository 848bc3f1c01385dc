# Times and totals could not tell whether a backup held something that the store lacked

**Found by** the backup tester, a model, in the first fixes of LOSS-4 and LOSS-11.

**How it showed.** In four ways, of which the first two were new.

- Every record of removals by 0.2.0 was refused as "no newer" once its store had served for a minute.
- If the record's schedule fired on the old, unchanged store after a restore had begun, it failed on the new store for good.
- A stale copy of a store that was moved, or given as `--removals`, replaced the only record of a later revocation.
- A store that was put back replaced its backups as soon as it had made as many users as it had lost.

**Cause.** `store/stamps.py` compared totals, or after a restore or move only times. An earlier record has no uptime, which was read as 0.

**Fix.** `store/comparing.py` looks for each of a backup's users, keys, revocations, deletions, cancellations, rosters, revoked certificates and sessions in the other state. A backup does that before it replaces a file, and a restore before it believes `--removals`. The totals of users, deletions and rosters are gone, as is the time of a restore. Uptime and the highest session number remain, only ever as a reason to refuse, and are left out where unknown. A restore notes the endings of the sessions that it loses, so the new store's records still hold all that the old ones did.

**Test.** In `tests/store/test_restores.py`: `test_a_stale_store_replaces_no_backup_that_holds_what_it_has_lost`, `test_the_schedules_go_on_after_a_plain_restore_or_move`, `test_an_early_record_restores_though_it_has_no_uptime`, `test_the_cancellation_of_a_session_that_a_restore_lost_is_kept` and `test_a_record_keeps_revoked_certificates_until_their_authority_is_replaced`. All failed without the fix, except the case of the schedules after a move.

**Cost.** Replacing a backup reads the ids in the old file, so one that is too damaged to read must be moved away by hand. Settings, terms and precedents [came later](loss-4-settings-terms-and-precedents.md).

**Tried and dropped.** Considered and not built: every session's id in the record, which would no longer be small.
