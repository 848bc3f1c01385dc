# An unknown `before` gave an empty last page

**Found by** the clients tester, a model.

**How it showed.** A mistyped id looked like the end of the history.

**Cause.** The id's place was NULL, which matched nothing.

**Fix.** It gets 400, unless it is one of her sessions or a deleted one.

**Test.** `test_a_page_after_an_unknown_session_is_refused` in `tests/gateway/test_late_writes.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
