# WRONG-10: a visible table row was left out

**Found by** the privacy tester, a model.

**How it showed.** A clause vanished under "Hidden text is left out".

**Cause.** `trPr/hidden` hides only the row's end mark, and was taken to hide the row.

**Fix.** The row is read, and each run is hidden by its own formatting.

**Test.** `test_a_row_whose_end_mark_is_hidden_is_read` in `tests/documents/test_word_layout.py`, which failed without the fix. An older test had such a row with visible text as unseen; its text is now hidden too.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
