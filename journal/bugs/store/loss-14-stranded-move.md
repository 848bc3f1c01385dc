# LOSS-14: a move that could not finish left both stores closed

**Found by** the leads tester, a model. The operator tester, also a model, saw the nodes on a moved file.

**How it showed.** A term that PostgreSQL could not index failed the move each time. Neither store opened, and the old one could not be backed up. Nodes left on a moved file went on answering reads from it.

**Cause.** The source was migrated and closed for good before the copy.

**Fix.** The source is closed provisionally, under a lock that the mover holds, and is not migrated (`store/fence.py`). A failure opens it again. After SIGKILL the next node to start does, since the lock is free. It is closed for good just before the target opens. Nodes' reads of a closed file count as an outage. A moved file cannot be moved a second time, but can be restored as a backup. The term's key itself is mended with the terms.

**Test.** `test_a_move_that_fails_leaves_the_old_store_in_use` and `test_the_old_store_opens_after_its_move_was_killed` in `tests/store/test_restores.py`. The first failed without the fix; the second stops the command at a step that the old code lacks.

**Cost.** A kill between the last two writes left both closed, [at first](loss-14-commit-point.md). Each SQLite read asks for one pragma more.

**Tried and dropped.** Nothing else was tried.
