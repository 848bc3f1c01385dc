# A name that the parent's matter had found was sent by the second continuation

**Found by** a tester of 0.3.0's fixes, a model.

**How it showed.** The first continuation hid it. If that one did not repeat the name, the next sent it.

**Cause.** [The first fix](leak-new-found-in-parents-matter.md) used the matter's names, but did not pass them on.

**Fix.** They join the names that a session keeps for its continuations.

**Test.** `test_a_continuation_hides_what_was_found_elsewhere_in_its_parents_matter` in `tests/store/test_choices.py` now goes on for three generations, and failed without the fix.

**Cost.** Such a continuation keeps those names until it is deleted, even if their matter goes first.

**Tried and dropped.** Nothing else was tried.
