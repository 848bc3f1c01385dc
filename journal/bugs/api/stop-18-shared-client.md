# STOP-18: threads that shared a client never tried the healthy gateway

**Found by** the clients tester, a model.

**How it showed.** With the first of two gateways frozen, 4 of 32 threads gave up without trying the second.

**Cause.** Each thread's failure moved one shared cycle on.

**Fix.** A failure moves it on only if it is still at the gateway that failed.

**Test.** `test_threads_that_fail_together_move_on_to_the_same_gateway` in `tests/client/test_client.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
