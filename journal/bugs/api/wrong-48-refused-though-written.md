# WRONG-48: a saved request got 503

**Found.** A tester (a model) cut a gateway off under a completion. It got 503, though its session ran and its release held.

**Cause.** Three places chose between 503 and 504, and none knew that a write had succeeded.

**Fix.** A request is marked when it sends its write, and one middleware, `_own_up`, turns any later 429 or 503 into 504. All of a request's choices are admitted before that write, so a refusal leaves no session and no release.

**Tests.** `test_a_request_that_was_saved_is_never_told_that_nothing_happened`, `test_a_request_whose_last_choice_is_refused_leaves_no_release`. An older script, which cut the store off between a request's choices, can no longer find such a moment. A copy that cuts 20 ms after the request is sent left no session.

**Cost.** A completion that a drain cuts short gets 504, not 503.
