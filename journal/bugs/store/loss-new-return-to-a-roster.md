# A return to an earlier roster left nothing that a backup could miss

**Found by** a tester of backups and databases, a model.

**How it showed.** A firm was removed, seated again and removed again. A store that was put back to before the last change replaced its backups, and as `--removals` it seated the firm.

**Cause.** The comparison looked for rosters' ids. A return to an earlier roster only raises its `adopted`.

**Fix.** `store/comparing.py` also requires each roster's `adopted` to be at least the backup's. Every other statement that updates or deletes was then read. `status --forget` had the same fault, and now leaves a mark. The rest are seen already, or are written again by running nodes: heartbeats, caps, lists of servers, the authority's root, and a user's description at her next sign-in.

**Test.** `test_a_stale_store_replaces_no_backup_after_a_change_that_added_no_row` in `tests/store/test_restores.py`, which failed without the fix.

**Cost.** Two small queries for each backup.

**Tried and dropped.** Considered and not built: a mark for each adoption, which changes made by 0.2.0 would lack.
