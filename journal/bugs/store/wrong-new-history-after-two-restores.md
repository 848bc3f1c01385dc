# A page of history skipped sessions after a second restore

**Found by** a tester of backups and databases, a model.

**How it showed.** A backup by 0.2.0 was restored, and a session deleted. Then a later backup was restored with that store's record. The page before the deleted session lacked sessions.

**Cause.** The tombstone kept the number that it had in the store between, which numbered its sessions otherwise. Any store that is restored from an earlier state gives numbers again, whatever the release.

**Fix.** Unless `--removals` went on from all of the backup, deletions take the places that the backup knows, and the rest get none.

**Test.** `test_no_page_of_history_is_wrong_around_a_deletion_in_a_store_that_gave_numbers_again` in `tests/store/test_restores.py`, which failed without the fix.

**Cost.** A page before a deleted session that the backup never knew is then refused.

**Tried and dropped.** Nothing else was tried.
