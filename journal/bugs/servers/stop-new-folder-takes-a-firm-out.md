# A folder added to `models` took a serving firm out

**Found by.** the core tester, a model

**How it showed.** The new model, which no roster used, had a float or a NumPy integer as its `context` or `open_tokens`, or its back end called `sys.exit` as it loaded. The worker died, or every coordinator hung up on it until it was restarted without the folder. All sessions paused

**Cause.** A model's description went onto the wire unchecked, in one message with the other models'. And `SystemExit` is no `Exception`

**Fix.** A worker decodes each offer as a coordinator would, before it holds the model. If that fails, or the back end exits, the folder is logged as one that does not load

**Test.** `test_a_model_that_cannot_be_offered_is_only_a_folder_that_fails`. All five cases failed without the fix

**Cost.** None. `enbanc worker check` at first still passed some such models. It now makes the worker's own offer, and `test_a_model_that_a_worker_refuses_fails_the_check`, which was an expected failure, passes. The offer's probe asks about a prefix of one token, so the test's `Stale` back end now takes one.

**Tried and failed.** Nothing.

## StopIteration from a back end

**Found by.** a tester of that fix, a model

**How it showed.** A folder was listed before its copy was whole, and the back end looked for a file with `next`. The worker never loaded or dropped a model again

**Cause.** A future cannot carry `StopIteration`, so the wait for the loading thread never ended. A `CancelledError` from the thread passes for the waiter's own cancelling. A worker's first passes had the same gap

**Fix.** `worker/threads.py` turns those into `RuntimeError`, for loads and for all that runs on the passes' thread

**Test.** `test_an_error_that_no_future_can_carry_is_only_a_folder_that_fails` and `test_a_first_pass_that_fails_ends_it_whatever_the_error`
