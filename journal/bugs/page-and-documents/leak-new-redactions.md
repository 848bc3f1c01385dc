# New: redacted words, and others that no reader sees, were sent

**Found by** a clients tester of 0.3.0's fixes, a model.

**How it showed.** Words under a black highlight, black on black shading, and white in a white text box were in the prompt, with no remark. In Markdown, so was the second of two paragraphs inside one `<s>`. A word that a class struck out got only a remark.

**Cause.** The readers knew only white and not white, and took every text box for shaded. The Markdown reader closed every element with its paragraph, and applied no style sheet.

**Fix.** Both readers compare the text's colour with the nearest ground (`documents/colours.py`). A text box's plain fill is its ground. Formatting elements open again after a paragraph, as in HTML's parsing rules. `documents/css.py` applies rules for tags, classes and ids. Visible text that used to be dropped is now read: a text box anchored in a white run, and a child that undoes `visibility: hidden` or `font-size: 0`.

**Test.** `tests/documents/test_unseen.py`, in which the cases of unseen text failed without the fix. One case of `test_markdown_says_where_it_may_differ_from_what_is_shown` now expects the remark on struck-out text, and a new one the remark on style sheets.

**Cost.** Word was not at hand: that its automatic colour turns white on dark shading, but not on a highlight, is from our knowledge of it.

**Still read.** Text under a shape, and white text in a box with no fill: without laying out the page, that looks the same as a title over a cover's picture. A property that a more complex selector or an `@media` rule sets is taken from no rule, with a remark, since the rule might unhide the text.

**Checked.** Of 1,200 random mixtures of tags, mostly badly nested, 1,195 were read as Chromium shows them. Three lost a visible word and two kept an unseen one. In those five, tags overlap or close across blocks, and a browser mends them in ways that this reader did not follow. [It now does](wrong-new-badly-nested-html.md).

**Tried and dropped.** Nothing else was tried.

**A second round.** A tester, a model, showed that visible Markdown was dropped when a rule that is not applied might have shown it, and with `<body text>` or the `font` shorthand. The text is now kept, so white text beside such a rule is sent, with the remark on style sheets.
It also showed redactions that were still sent: in a text box with a light tint, and as `rgba`, `currentColor` or `windowtext`. The new cases in `tests/documents/test_unseen.py` failed before. `color: transparent` is still read, since gradients use it for visible text.
