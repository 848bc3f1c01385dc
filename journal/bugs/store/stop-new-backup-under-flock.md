# A backup hung under `flock` of its folder

**Found by** the backup tester, a model, in the first fix of LOSS-4.

**How it showed.** `flock /backups enbanc store backup ...` never ended, and ignored SIGTERM.

**Cause.** The backup locked the same folder, in a call that blocked its event loop.

**Fix.** It locks a hidden file of its own, which it removes. It waits without blocking, for two minutes at most.

**Test.** `test_a_backup_ends_while_its_caller_locks_the_folder` in `tests/store/test_restores.py`. It failed without the fix.

**Cost.** None that was seen. **Tried and dropped.** Nothing else was tried.
