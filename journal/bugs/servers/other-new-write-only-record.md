# A disclosure record that the worker may only write stayed empty

**Found by** a tester of the operator's tools, a model, by reading the fix for OTHER-13.

**How it showed.** The worker started, and then logged every 5 s that the record cannot be written.

**Cause.** That fix opened the file for reading too, to see whether a crash had torn its last line.

**Fix.** The file is opened for appending. Its last byte is read apart, if that is allowed.

**Test.** `test_a_record_that_the_worker_may_not_read_is_still_written` in `tests/worker/test_record.py`, which failed without the fix.

**Cost.** In such a file a line that a crash tore runs into the next, as in 0.2.0.

**Tried and dropped.** Nothing else was tried.
