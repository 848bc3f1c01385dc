# LEAK-47: a misplaced Hide in a batch was dropped

**Found by** a tester (a model), who attacked the fix of LEAK-26.

**How it showed.** A line with its `mask` under `extra_body` failed, and the next line of its matter sent the term.

**Cause.** A Hide that was not where it belongs counted as none.

**Fix.** A failed line with any field called `hide` bars its matter's later lines, unless that very Hide was saved.

**Test.** `test_a_hide_that_is_not_understood_bars_its_matters_lines`.

**Cost.** A failed line whose prompt quotes such a field bars them too.
