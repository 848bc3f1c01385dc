# Ctrl-C said "no session was started" of one that was being written

**Found by** the clients tester, a model.

**How it showed.** A start got 504 and then 503, and she pressed Ctrl-C.

**Cause.** The command's `on_retry` raised the 503, which did not carry the earlier doubt.

**Fix.** Every error that follows a lost answer is marked so before anybody sees it.

**Test.** `test_a_caller_who_gives_up_on_a_retry_still_hears_of_the_lost_answer` in `tests/client/test_client.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
