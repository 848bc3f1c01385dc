# New: a body that asked for masking was given an unmasked session

**Found by** a clients tester of 0.3.0's fixes, a model.

**How it showed.** Under one `Idempotency-Key` and a masked parent, `mask: false` and then no `mask` gave 201 and the first session.

**Cause.** The two counted as spellings of one default.

**Fix.** With a `parent`, a retry that drops `mask: false` is another body.

**Test.** `test_a_retry_that_drops_mask_false_under_a_masked_parent_is_another_body` in `tests/gateway/masking/test_masking.py`, which failed without the fix.

**Cost.** Such a retry gets 422 under an unmasked parent too. The parent is not read, since it may have been deleted.

**Tried and dropped.** Nothing else was tried.
