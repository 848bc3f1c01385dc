# LOSS-4: the scheduled backup overwrote the only good one

**Found by** the operator tester, a model.

**How it showed.** After a lost disk the nodes made an empty store, and the next scheduled backup replaced the good file with it.

**Cause.** Only the kind of the existing file was compared. The same was true of a store put back from a disk image, of a restore from an earlier backup, and of a slow backup that ended after a later one.

**Fix.** Version 6 gives a store its installation's id when it is made. A backup also notes counts that never fall, and the restores and moves that led to its store (`store/stamps.py`). That proved too weak, so it now [compares content](loss-new-backups-compare-content.md) too. The last check and the rename are under a lock.

**Test.** `test_a_store_that_was_made_anew_or_put_back_replaces_no_backup`, `test_a_restored_store_replaces_only_the_backups_that_it_knows_all_of` and `test_a_slow_backup_does_not_replace_one_that_overtook_it` in `tests/store/test_restores.py`. All failed without the fix.

**Cost.** After a restore from an earlier backup, a schedule that writes over a later one fails until that file is moved away.

**Tried and dropped.** Considered and not built: comparing times alone, since one wrong date would then block all backups; and a lock for the whole run, which a frozen backup would hold for ever.
