# OTHER-7: the status did not name a frozen coordinator

**Found by** the page tester, a model.

**How it showed.** With one of two frozen its row vanished, and the page was green. With the only one frozen, every firm was shown as silent.

**Cause.** The report knew only the coordinators that it heard.

**Fix.** The store remembers each coordinator that was heard, as it does servers, until `status --forget`. With no coordinator, firms are `unknown`.

**Test.** `test_a_coordinator_that_is_no_longer_heard_is_named_until_it_is_forgotten` in `tests/gateway/test_status.py`, which failed without the fix.

**Cost.** A coordinator that is removed on purpose must be forgotten.

**Tried and dropped.** Nothing else was tried.
