# OTHER-29: a stalled store gave a `Retry-After` of weeks

**Found** by a model that held the store's write lock for 90 s.

**Cause.** The measured speed faded towards zero while nothing was committed, and the wait was divided by it.

**Fix.** Over 5 s with no commit measure nothing, and refuse nobody for a long wait. `Retry-After` is at most 300 s. A waiter's `wait_s` is null during such a stall, and once the queue has stood for five times as long as a place should take.

**Tests.** `test_an_hour_with_no_commit_changes_no_estimate_and_promises_none`, `test_no_wait_is_promised_in_a_line_that_stands` and `test_retry_after_is_at_most_five_minutes`. The case now gets 504, and 1 s.

**Left.** The first estimate still supposes sessions of the usual length. Behind much longer ones it is too short until it is withdrawn.
