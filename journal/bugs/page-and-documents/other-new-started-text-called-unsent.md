# The form said that she "did not send" text that had started

**Found by** the clients tester, a model.

**How it showed.** After a lost answer and a Hide, or after typing during a start, the form kept its text and later offered to discard it as unsent.

**Cause.** The form knew only of starts that were under way or in doubt.

**Fix.** It notes that a version of its text has started, until a start takes all of it.

**Test.** `test_text_that_has_started_is_not_called_unsent` in `tests/gateway/page/test_second_thoughts.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
