# Undoing a refused release missed a draft that had copied it, or brought back deleted terms

**Found by** a tester of 0.3.0's fixes, a model.

**How it showed.** While a gateway could not reach the store to clean up, its user made another draft, whose continuation later sent the term. Or she deleted the matter and reused its label, and the old term returned.

**Cause.** The Hide came back with the stamp that the copied release takes back, and whether or not the matter still had the release.

**Fix.** It comes back only in place of the release, and with a new stamp.

**Test.** Both cases of `test_undoing_a_release_heeds_what_came_between` in `tests/store/test_terms.py`, which failed without the fix. The test of a deleted session there now compares terms and kinds, since the stamps differ.

**Cost.** None.

**Tried and dropped.** This fix was later replaced by [a simpler one](other-new-release-rows.md), in which the Hide never leaves.
