# LOSS-22: an interrupted import left keys that nobody saw

**Found by** the operator tester, a model.

**How it showed.** 300 of 3,000 lawyers had a key that was never shown, and a second run skipped them.

**Cause.** The gateway made the keys, and they were printed only after the batch's answer.

**Fix.** The command makes the keys, prints and flushes them, and only then sends the batch, which is one transaction. A user's id comes from her first key, so a repeat makes no second user.

**Test.** `test_an_import_that_loses_its_connection_has_shown_every_key` in `tests/gateway/test_directory_races.py`, which failed without the fix where the batch had arrived.

**Cost.** An interrupted run may have printed rows that were never created. It says so, and the next run prints those people again.

**Tried and dropped.** Nothing else was tried.

**A power cut.** The operator tester saw in the code that the output was only flushed. If it is a file, it is now synced before each batch is sent. `test_imported_keys_are_on_the_disk_before_their_users_exist` failed without that. No real power cut was tried, and a pipe is not covered.
