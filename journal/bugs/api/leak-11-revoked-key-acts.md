# LEAK-11: a revoked key acted through a waiting request

**Found by** the privacy and review testers, both models.

**How it showed.** A request that was queued, or whose body came late, got 201 after its key's revocation.

**Cause.** The key was checked once, when the headers came.

**Fix.** A session's INSERT requires a valid key, and locks its row. Starts and previews end when the key is revoked. On every route the key is checked again once a late body has come, and after a wait.

**Test.** `test_a_queued_request_does_not_outlive_its_key` and `test_a_body_that_comes_after_the_revocation_does_nothing` in `tests/gateway/test_late_writes.py`. Both failed without the fix.

**Cost.** One more read for a request whose body comes after its headers.

**Tried and dropped.** Nothing else was tried.
