# STOP-6: references exhausted a gateway's memory

**Found by** the privacy tester, a model.

**How it showed.** Four requests with 1,000 references each took a gateway to 1.7 GB.

**Cause.** Each reference read its session again, and kept it with its prompt.

**Fix.** Each session is read once, and only its text is kept. The texts may have 1 Mi characters in all.

**Test.** `test_a_session_that_is_referred_to_often_is_not_read_as_often` in `tests/gateway/test_late_writes.py`. Without the fix it counted 501 reads.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
