# A moved store on a read-only disk was called damaged

**Found by** the operator tester, a model.

**How it showed.** A restore refused the sound file, as the backup and as `--removals`.

**Cause.** The file is in WAL mode, and the check for damage opened it in a way that needs side files.

**Fix.** The check opens it as every other snapshot does.

**Test.** The moved cases of `test_a_stopped_store_is_backed_up_from_a_disk_that_takes_no_write` failed without the fix.

**Cost.** None.
