# Transparent text was read, and white text that an effect shows was dropped

**Found by** testers of 0.3.0, which are models.

**How it showed.** Markdown with `color: transparent` or an alpha of 0 was read with no remark, and so was Word text whose `textFill` is empty or white, or whose theme colour the document maps to white. White Markdown text was dropped though a shadow showed it, or a gradient with a `background-color` beside it.

**Cause.** `transparent` was taken for "inherit", and a colour that was not understood for a visible one. The Word reader knew only the saved value of `w:color`.

**Fix.** `documents/paint.py` follows CSS's opacity, fill, shadow, stroke and background. `word/effects.py` reads text effects, and `word/theme.py` resolves theme colours for text, shading and boxes. Where visibility cannot be told, the text is read and remarked on.

**Test.** `tests/documents/test_paint.py`.

**Cost.** White text with a shadow or an outline is now read, with a remark, even if the effect does not show it. Word was not at hand. Text that CSS clips or moves off the page is read, and the usual ways of doing so are remarked on.

**Tried and dropped.** Letting an effect excuse any colour: a black redaction in a shadowed heading was then read. Taking a tinted fill for visible: nearly black text under a black highlight was then read.

**A second round.** A tester, a model, showed four faults of this fix. `<font color="#0000">` was taken for transparent, though an attribute has no opacity. A style's text fill overruled a run's own colour: now the run's wins, with a remark if the fill would hide it, since we could not ask Word. A theme's `window` colour was not white, and a stroke with no width counted as an outline. Elements with no text also drew the remark on clipping. `tests/documents/test_left_out.py` has a case of each.
