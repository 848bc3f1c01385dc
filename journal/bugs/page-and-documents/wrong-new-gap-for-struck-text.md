# Struck-out text left false spaces

**Found by** a tester of the readers' fixes, a model.

**How it showed.** Redlines read as `$ 2 million`, `5 %` and `Licens ee`. In indented XML, `$10,000` became `$1 0,000`. A white signature anchor cut a blank in two.

**Cause.** A struck run that began or ended in a space left a gap, and the white space inside a run's properties counted as its text.

**Fix.** That part is undone: struck text takes no room once a redline is accepted, so it leaves no gap, in Word or Markdown. Only a run's text counts, and no gap is left beside an underscore.

**Test.** `test_a_gap_is_left_only_where_a_reader_sees_one` and `test_struck_markdown_takes_no_room` in `tests/documents/test_left_out.py`. They replace the struck cases of the two tests that asked for a gap.

**Cost.** An author who strikes out both spaces around a word joins its neighbours, as accepting the change would.

**Tried and dropped.** Nothing else was tried.

**Between figures.** Another tester, a model, showed the cost at its worst: `year 1`, a struck ` or ` and `250` read `year 1250`. Struck white space now leaves a space between two digits, and nowhere else. The new cases, and the Markdown case that is back in `test_unseen_markdown_keeps_words_apart`, failed without it.

**Inside a figure.** A third tester, a model, showed that this split `20~~23 or 20~~24`, and joined two footnote marks around a struck phrase. Struck text with a digit in it now leaves no space, and a mark looks past struck text. The three new cases failed before.

A reviewer, a model, showed that `1~~ or 2 ~~250` was then joined again. Struck text with a space at both ends keeps figures apart whatever it holds. That case failed before.

**One rule.** A fifth tester, a model, showed that `clause 12~~, within 14 days, ~~30` read `clause 1230`, as did the last case when it came in two runs, and that a raised `Q~~1~~2` was split. Each run was judged alone and left a control character in the text, which had no script.
The readers now keep struck pieces beside the others, and `documents/struck.py` judges each whole stretch before scripts are set. It leaves a space if it has a blank and its neighbours would make one figure, unless both of its ends lie inside figures.
A figure's stop or comma counts as part of it, so `12.~~ It is void. ~~30` is no longer `12.30`. Two raised figures stay apart too.
`tests/documents/test_struck.py` has the cases, and a seeded test that no split into runs changes the text, in Word or Markdown. Fifteen of its tests failed before.
The cost is that a doubtful edit such as `5~~ or 6~~.2` reads `5 .2`. In an equation, whose runs are read one by one, a struck blank always leaves a space. Nothing else was tried.

**Still open.** A tester, a model, showed what the one rule costs: `£5~~ (five)~~,000` reads `£5 ,000`. The rule before it joined that rightly, but also read `2023.~~ Old sentence. ~~5 days` as one figure. A gap shows, and a wrong figure does not, so this rule stays. `test_a_strike_beside_a_figures_comma_leaves_it_whole` is an expected failure.
