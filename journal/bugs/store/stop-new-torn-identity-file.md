# A half-copied `crl.pem` cut a gateway off at the next failover

**Found by** a tester of the operator's fixes, a model.

**How it showed.** The gateway served on, but could make no new connection to the replicated store, and answered 503 until the file was mended.

**Cause.** Store clients had begun to heed the revocation list, and read the whole folder at every dial.

**Fix.** A folder that cannot be read stays as it last was, as it does for the other links. The error at a start names `crl.pem`.

**Test.** `test_a_half_copied_file_leaves_the_last_whole_folder_in_force` in `tests/store/test_identity_folders.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
