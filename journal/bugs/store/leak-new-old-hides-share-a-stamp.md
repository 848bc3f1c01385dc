# Releasing a Hide from 0.2.0 took back those of other matters

**Found by** a tester of 0.3.0's fixes, a model.

**How it showed.** Under 0.2.0 she hid a term in two matters. After the upgrade she released it in one, and continued the other's draft there. The term was sent.

**Cause.** Hides that were stored with no stamp were all given the same one.

**Fix.** Their stamp comes from their matter's key, or from the session's id if it has no matter (`old_stamp` in `store/terms.py`). Nothing stored changes.

**Test.** `test_a_release_takes_back_no_old_hide_of_another_place` in `tests/store/test_terms.py`.

**Cost.** Two old copies of one Hide, in a matter and outside it, count as two. A release that saw only one leaves the other standing.

**Tried and dropped.** Nothing else was tried.
