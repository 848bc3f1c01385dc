# STOP-58: a bad label held up a batch

**Found by** a tester (a model). The fix of LEAK-26 caused it, and it was never released.

**How it showed.** A line with a Hide, and half a surrogate pair in its `matter`, was retried without end.

**Cause.** The label was made into a key before it was checked.

**Fix.** It is checked first. Any other failure to read such a line now counts as a Hide that could not be kept.

**Test.** `test_a_hide_that_is_not_understood_bars_its_matters_lines[half a character]`.
