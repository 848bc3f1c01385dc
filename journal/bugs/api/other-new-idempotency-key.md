# An idempotency key outside Latin-1 raised `UnicodeEncodeError` in the client

**Found by** the clients tester, a model.

**How it showed.** As a traceback, before anything was sent.

**Cause.** A header cannot hold it.

**Fix.** It is refused with a `ClientError` that says so.

**Test.** `test_an_idempotency_key_that_no_header_can_hold_is_named`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
