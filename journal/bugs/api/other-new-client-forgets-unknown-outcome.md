# The client forgot that a start might have gone through

**Found by** a new tester of the clients, a model.

**How it showed.** The answer to a start was lost, and the key was revoked before the retry. The 401 had `outcome_unknown` false, although the session was writing.

**Cause.** Only errors that are retried carried the earlier attempt's doubt.

**Fix.** A final refusal carries it too, with the idempotency key.

**Test.** `test_a_refusal_after_a_lost_answer_still_says_that_the_outcome_is_unknown` in `tests/client/test_client.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
