# LOSS-39: a restore cut short or erased a batch's sessions

A model that was testing 0.4.0 found it.

**How it showed.** A completed batch's sessions came back cancelled if its input file had been deleted or its key revoked afterwards. Sessions that had been undeleted after their result file's deletion were erased again.

**Cause.** The restore replayed the file's tombstone, and drew its consequences at the wrong moment.

**Fix.** A record of removals holds each batch's ending. The restore marks a reopened batch that had completed, and such a batch lets its started lines finish. An undelete notes that the session has outlived its file's deletion, and the erasure spares it.

**Test.** `test_a_batch_that_had_completed_finishes_its_started_lines` in tests/gateway/test_restored_store.py, and `test_a_restore_keeps_the_undeleted_sessions_of_a_deleted_file` in tests/store/test_later_outcomes.py.

**Limits.** Lines that had not started at the backup fail if their input or key is gone, and the batch reports that reason. A session that 0.4.0 undeleted after retention took it and then its file has no such note, and is still erased.
A record from 0.4.0 has no batches, so every open batch counts as having completed. Only a cancel then stops its started lines. To assume the opposite would bring this loss back.
