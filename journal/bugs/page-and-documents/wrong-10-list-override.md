# WRONG-10: a list that restyles a level was numbered from 0

**Found by** the privacy tester, a model.

**How it showed.** 4., a., b. came out as 0., 0., a.

**Cause.** The override replaced the whole level, and its missing `start` was taken for 0.

**Fix.** It keeps the definition's start.

**Test.** `test_a_level_that_is_restyled_keeps_its_start` in `tests/documents/test_word_layout.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
