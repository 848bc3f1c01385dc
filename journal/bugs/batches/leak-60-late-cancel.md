# LEAK-60: a cancelled batch sent its waiting lines while it masked a long one

A model that was testing the clients found it.

**How it showed.** Twenty prompts first reached a firm over 3 s after the cancel.

**Cause.** The task that cancels sessions was waiting for the line's names.

**Fix.** The batch's heartbeat cancels them too.

**Test.** `test_a_cancel_does_not_wait_for_the_search_for_a_lines_names` in tests/gateway/batches/test_promises.py.

**Limits.** A line can still start in the second before that beat, or until another gateway takes over a dead one's batch.
