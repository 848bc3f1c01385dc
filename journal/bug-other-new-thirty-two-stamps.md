# A release is undone after more than 32 Hides of one term (open)

**Found by** a tester of 0.3.0's fixes, a model.

**How it showed.** A program hid one term in 33 drafts of a matter. She released it and continued the first draft, and the matter hid it again.

**Cause.** A term keeps its last 32 stamps, so that its row stays small. The release has forgotten the first Hide.

**Fix.** None yet. It errs towards hiding.

**Test.** `test_a_release_holds_however_often_the_term_was_hidden` in `tests/store/test_choices.py` is marked as expected to fail at 33.

**Cost.** None.

**Tried and dropped.** No fix was tried, for lack of time. A higher limit would only move it.
