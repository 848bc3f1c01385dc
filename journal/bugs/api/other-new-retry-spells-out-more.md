# A retry that spelt out its date, or a continuation's `mask`, got 422

**Found by** a tester of 0.3.0's fixes, a model.

**How it showed.** The same request, with the session's own `date` or with `mask: true` under a masked parent, was taken for another.

**Cause.** OTHER-3's list of defaults lacked both.

**Fix.** It has them.

**Test.** `test_a_retry_may_spell_out_its_date_but_not_drop_another_day` in `tests/gateway/test_dates.py` and `test_a_retry_may_spell_out_that_a_continuation_is_masked` in `tests/store/test_choices.py`, which failed without the fix.

**Cost.** A retry that drops `mask: true` still gets 422.

**Tried and dropped.** Nothing else was tried.
