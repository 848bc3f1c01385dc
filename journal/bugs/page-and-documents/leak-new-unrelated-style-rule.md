# An unrelated style rule let a Markdown redaction through

**Found by** a tester of 0.3.0, a model.

**How it showed.** With `a:hover {color: red}` anywhere in a file, black on black was read, and so was white text. `background: black none` and `rgba(0,0,0,.95)` were not taken for black.

**Cause.** A rule that was not applied put its property in doubt for the whole file, and any colour in doubt turned off every colour check.

**Fix.** Such a rule gives an unknown value, and only to the elements that it would select if its conditions held. The value then cascades like any other, so a `style` attribute overrules it. Translucent backgrounds are blended with what lies behind them.

**Test.** `test_a_rule_that_cannot_show_text_does_not_bring_it_back` and the one after it, in `tests/documents/test_left_out.py`.

**Cost.** A rule that may give the letters another colour keeps a redaction that sets only its background, with two remarks.

**Tried and dropped.** Nothing else was tried.

**A rule for black.** `@media print {body {color: #000}}` kept such a redaction too. A rule that may blacken letters now puts their colour in doubt only if they are not black anyway. Two cases of the first test failed without that, and four of the second show what is still read.

A tester, a model, found two files that the doubt had saved by luck: a dark page that relies on `color-scheme`, and a link that inherits its colour in a `currentColor` redaction. Without a rule for black, both were misread before too. The fix stays, since that rule is far more usual. `test_rarer_rules_for_colours_are_followed` is an expected failure, and no fix was tried.
