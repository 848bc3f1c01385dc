# A white space joined two words

**Found by** a tester of 0.3.0, a model.

**How it showed.** With a space, tab or line break in a white font, "clause 12 30 days" was read as "clause 1230 days", with no remark.

**Cause.** Only blacked-out text left a gap behind.

**Fix.** Whatever is left out but takes up room leaves a gap, in Word and in Markdown, except before closing punctuation or after an opening bracket. A break breaks the line unless it is hidden or struck out.

**Test.** `test_unseen_space_keeps_words_apart` and the three after it, in `tests/documents/test_left_out.py`. The case `the 'Fee'` failed when a gap before any quote was dropped.

**Cost.** A file in which white text parts two words reads otherwise than the text that an earlier version published from it.

**Tried and dropped.** A gap for struck-out text: see `bug-wrong-new-gap-for-struck-text.md`.
