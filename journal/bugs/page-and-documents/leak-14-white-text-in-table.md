# LEAK-14: white text in a styled table was sent to the firms

**Found by** the leads tester, a model.

**How it showed.** White text in an unshaded body cell of "Light List Accent 1" was in the prompt, with no remark.

**Cause.** Any shading in a table's style, even the header's, counted for every cell.

**Fix.** `documents/word/tables.py` works out which parts of the style apply to each cell, for its shading and for its text's colour. A cell's own shading overrides the style's.

**Test.** The two tests on white text in `tests/documents/test_word_layout.py`. All but the case of a wholly dark table failed without the fix.

**Cost.** None. Word itself was not at hand, so the order of a style's parts follows our reading of ECMA-376.

**Tried and dropped.** Nothing else was tried.
