# OTHER-12 again: a long table was refused as too long

**Found by** a tester of the fixes for 0.3.0, a model.

**How it showed.** 4,000 rows of 8 bordered cells passed the reader's memory.

**Cause.** Only runs shared their formatting.

**Fix.** Paragraphs, cells and rows do too.

**Test.** `test_a_long_table_of_bordered_cells_is_read` in `tests/documents/test_word_layout.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
