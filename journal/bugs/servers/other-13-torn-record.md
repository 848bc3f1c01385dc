# OTHER-13: a full disk tore the disclosure record

**Found by** the models tester, a model.

**How it showed.** The counts of the whole outage landed in a line that was not JSON.

**Cause.** A write that was cut short stayed in the file, and the next was appended to it.

**Fix.** A failed write is cut off again. After a line that a crash tore, the next starts on a new line.

**Test.** `tests/worker/test_record.py`. Both tests failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
