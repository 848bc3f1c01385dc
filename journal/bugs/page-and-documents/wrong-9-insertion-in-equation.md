# WRONG-9: a tracked insertion in a Word equation vanished

**Found by** the privacy tester, a model.

**How it showed.** 1.250 was read as 1.0, under the remark that changes were accepted.

**Cause.** In an equation Word puts the `ins` inside the run, where the reader did not look.

**Fix.** An insertion or a move inside a run is read as a run.

**Test.** `test_a_tracked_insertion_in_an_equation_is_read` in `tests/documents/test_word_layout.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
