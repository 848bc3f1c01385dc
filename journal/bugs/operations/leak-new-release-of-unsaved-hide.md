# A release took back a Hide that was not yet saved

**Found by** a tester of 0.3.0's fixes, a model.

**How it showed.** A release that came just after an unanswered Hide sent the term, and the matter then hid it.

**Cause.** The release counted the gateway's unsaved Hides among those that it followed.

**Fix.** It follows only saved ones, so Hide wins.

**Test.** `test_a_release_does_not_take_back_a_hide_that_is_not_yet_saved` in `tests/store/test_choices.py`, which failed without the fix.

**Cost.** She must release the term again.

**Tried and dropped.** Nothing else was tried.
