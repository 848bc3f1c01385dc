# A redaction in a text box was read

**Found by** a tester of 0.3.0, a model.

**How it showed.** A black highlight over text in the automatic colour was read if its box was white with an opacity of 100%, or the theme's 50% grey.

**Cause.** Any opacity made the fill unknown, and a tint counted as light by another threshold than a plain colour's.

**Fix.** A tinted or opaque fill is worked out and judged like a plain one. Where the fill stays unknown, the text is read with a remark.

**Test.** `test_a_redaction_in_a_box_is_left_out_or_remarked_on` in `tests/documents/test_left_out.py`.

**Cost.** None. Word was not at hand.

**Tried and dropped.** Nothing else was tried.
