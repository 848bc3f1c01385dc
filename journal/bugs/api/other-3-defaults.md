# OTHER-3: a retry that spelt out a default got 422

**Found by** the clients and record testers, both models.

**How it showed.** The same body with `max_tokens: 512` or `k: 64` was another request.

**Cause.** The digest left out the struct's defaults, which are None for those.

**Fix.** A retry is compared in each wording of `max_tokens`, `k`, `roster`, `stop` and `mask`. So digests that are stored already keep working.

**Test.** `test_a_retry_may_spell_out_a_default` in `tests/gateway/test_late_writes.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
