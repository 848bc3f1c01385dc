# WRONG-10: a drop cap split its word

**Found by** the privacy tester, a model.

**How it showed.** "No party" became "N" and "o party".

**Cause.** Word keeps a drop cap in a paragraph of its own.

**Fix.** That paragraph runs on into the next.

**Test.** `test_a_drop_cap_is_part_of_its_word` in `tests/documents/test_word_layout.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
