# A continuation sent a name that its parent's matter had found

**Found by** a tester of 0.3.0's fixes, a model.

**How it showed.** The name was detected in another draft of the matter, and the continuation gave a parent and no matter.

**Cause.** Only choices were taken from the sources' matters, and not their detected terms.

**Fix.** Both are taken.

**Test.** `test_a_continuation_hides_what_was_found_elsewhere_in_its_parents_matter` in `tests/store/test_choices.py`, which failed without the fix.

**Cost.** None measured.

**Tried and dropped.** Nothing else was tried.
