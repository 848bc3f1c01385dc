# A name that one continuation hid was sent by the next

**Found by** a tester of the fixes for 0.3.0, a model.

**How it showed.** With no matter given, a draft that did not repeat a name passed nothing on, and its continuation sent the name.

**Cause.** WRONG-5's fix drops unused placeholders, which were also the only record of names found earlier. A Hide of the parent's matter was kept only if it matched.

**Fix.** A session keeps both for its continuations, apart from its placeholders.

**Test.** `test_a_name_stays_hidden_through_a_draft_that_does_not_repeat_it` in `tests/store/test_choices.py`, which failed without the fix.

**Cost.** A session keeps up to 2,000 such names until it is deleted.

**Tried and dropped.** Nothing else was tried.
