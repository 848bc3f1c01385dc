# LEAK-66: a line whose Hide was erased or mistyped barred nothing

**Found by** a tester, a model.

**How it showed.** She cancelled a batch, deleted its error file and ran the same input again. Its first line was erased with its Hide, and 539 later lines sent the term. So did a line after one that had curly quotes around `hide`.

**Cause.** A Hide was known only by the bytes `"hide":`.

**Fix.** An erased line counts as one with Hides of an unknown matter. Any quotes count, or none.

**Tests.** `test_an_erased_line_bars_the_lines_that_may_need_its_hides` and `test_a_hide_in_other_quotes_bars_its_matters_lines`.

**Cost.** After an erased line, a new batch of that file fails every line with a matter or a source, even if nothing was hidden. She uploads the file anew.
