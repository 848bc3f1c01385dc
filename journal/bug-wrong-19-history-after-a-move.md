# WRONG-19: history repeated sessions after a move or restore

**Found by** the operator tester, a model.

**How it showed.** A page `before` a deleted session held sessions of the previous page again.

**Cause.** Copies renumbered sessions, and tombstones kept their old numbers.

**Fix.** Sessions keep their numbers, and the new store goes on above the highest of sessions and tombstones.

**Test.** `test_history_keeps_its_order_around_deleted_sessions` in `tests/store/test_restores.py`, which failed without the fix.

**Cost.** None. Backups from before 0.3.0 were renumbered when they were written, so after restoring one, a page before a deleted session can still repeat.

**Tried and dropped.** Nothing else was tried.
