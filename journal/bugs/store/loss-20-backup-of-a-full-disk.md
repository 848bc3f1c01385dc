# LOSS-20: no backup could be taken from a full disk

**Found by** the operator tester, a model.

**How it showed.** Both kinds of backup failed with "database or disk is full". With the nodes stopped they failed too, with a disk I/O error, as they did on a read-only disk.

**Cause.** Every backup wrote the installation's id to its source. And SQLite makes files beside a store that nobody has open.

**Fix.** The id comes with version 6, and is written only for an older store that has none. A stopped store is read with an exclusive lock on a full disk, and as immutable on a read-only one that has no log.

**Test.** `test_a_backup_writes_nothing_to_its_source` and `test_a_stopped_store_is_backed_up_from_a_disk_that_takes_no_write` in `tests/store/test_restores.py`. Both failed without the fix.

**Cost.** None. On PostgreSQL a read still ends with the barrier, a few bytes of log, since a backup must not come from a deposed primary. A full PostgreSQL disk was not tried.

**Tried and dropped.** Dropping the write alone mended only the store whose nodes still ran.
