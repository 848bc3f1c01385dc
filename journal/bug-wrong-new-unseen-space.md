# A white space joined two words

**Found by** a tester of 0.3.0, a model.

**How it showed.** With a space, tab or line break in a white font, "clause 12 30 days" was read as "clause 1230 days", with no remark.

**Cause.** Only blacked-out text left a gap behind.

**Fix.** Whatever is left out but takes up room leaves a gap, in Word and in Markdown, except before closing punctuation or after an opening bracket. Struck-out text leaves one if it starts or ends in a space. A break breaks the line unless it is hidden.

**Test.** `test_unseen_space_keeps_words_apart` and the two after it, in `tests/documents/test_left_out.py`.

**Cost.** A word whose inner space was struck out, to close it up, is read as two.

**Tried and dropped.** Nothing else was tried.
