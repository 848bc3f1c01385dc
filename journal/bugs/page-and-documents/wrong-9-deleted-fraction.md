# WRONG-9 again: a fraction that was inserted and then deleted left its brackets

**Found by** a tester of the fixes for 0.3.0, a model.

**How it showed.** `x=5` was read as `x=(()/())5`.

**Cause.** The deletion lay inside the insertion, one level deeper than the reader looked.

**Fix.** It is looked for at any depth.

**Test.** `test_a_fraction_that_was_inserted_and_then_deleted_leaves_nothing` in `tests/documents/test_word_layout.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
