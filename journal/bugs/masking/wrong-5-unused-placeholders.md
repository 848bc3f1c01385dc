# WRONG-5: a continuation revealed names that she had removed

**Found by** the page tester, a model.

**How it showed.** A model wrote `[Amount 1]` unprompted, and a former client's figure appeared in another's clause.

**Cause.** A continuation kept all of its parent's masks.

**Fix.** It keeps only those whose label occurs in its own prompt. Stored sessions keep their masks, and so their text.

**Test.** `test_a_continuation_cannot_reveal_a_name_that_it_lacks` in `tests/store/test_choices.py`, which failed without the fix. `tests/gateway/page/test_previews.py` has the case in a browser.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
