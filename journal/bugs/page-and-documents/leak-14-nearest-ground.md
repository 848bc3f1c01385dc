# LEAK-14 again: white on white was still read inside a shaded cell

**Found by** a tester of the fixes for 0.3.0, a model.

**How it showed.** A white cell or paragraph inside a shaded cell, and a solid white pattern, each passed for shading.

**Cause.** Any shading around the text counted, and a pattern's colour was ignored.

**Fix.** The nearest ground that is not see-through decides.

**Test.** `test_white_text_is_judged_by_the_nearest_ground_behind_it` in `tests/documents/test_word_layout.py`. Its four hidden cases failed without the fix.

**Cost.** None. Text in another colour that equals its shading is still read.

**Tried and dropped.** Nothing else was tried.
