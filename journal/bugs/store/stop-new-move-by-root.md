# A killed move that root ran kept the service from its store

**Found by** the operator tester, a model.

**How it showed.** The gateway, as the service's user, exited with `Permission denied: store.db-move`.

**Cause.** The move's lock was made root's, with mode 0600, and a node takes that lock to reopen the store.

**Fix.** The lock gets the store's owner, as SQLite's own side files do.

**Test.** `test_a_move_by_root_leaves_nothing_that_the_stores_owner_cannot_open` failed without the fix.

**Cost.** None.
