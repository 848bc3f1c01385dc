# WRONG-19: history repeated sessions after a move or restore

**Found by** the operator tester, a model.

**How it showed.** A page `before` a deleted session held sessions of the previous page again.

**Cause.** Copies renumbered sessions, and tombstones kept their old numbers.

**Fix.** Sessions keep their numbers, and the new store goes on above the highest of sessions and tombstones.

**Test.** `test_history_keeps_its_order_around_deleted_sessions` in `tests/store/test_restores.py`, which failed without the fix.

**Backups from before 0.3.0** were renumbered when they were written. A session that was deleted after such a backup now takes its number in the backup. For one that was deleted before it, no right page can be found: with a tombstone numbered 3 and two sessions, the store may have had 1, 2, 3, or else 1, 3, 4, since a failed insert or a failover leaves gaps. So a page before it is refused, as for an unknown id. `test_no_page_of_history_is_wrong_around_deleted_sessions_in_an_early_backup` shows both, and failed without the fix. It replaces an expected failure that asked for the page that cannot be known.

**Cost.** A client that keeps such an id across the restore must begin at the first page.

**Tried and dropped.** Considered and not built: giving the sessions the numbers that no tombstone has, which is wrong after any gap.
