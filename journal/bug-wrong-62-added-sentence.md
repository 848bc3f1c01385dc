# WRONG-62: a stop after an added sentence dropped others

**Found by** a model that attacked WRONG-42's fix in Chromium. **Open.**

**How it showed.** Copy, Export and Revise lacked covenants that the revision had not reached.

**Cause.** An added sentence that shares its wording with a later one is taken for that one's revision.

**Tried, and undone.** Such a sentence counted as a revision only once what followed confirmed it. Over five additions, the stops that lost text fell from 388 to 105.
But a real change in the last sentence was then quoted and not tracked, which `test_a_revision_is_saved_with_tracked_changes` forbids. Doubting only a sentence that passes over others has not been tried.

**Tests.** `test_a_stop_just_after_an_added_sentence_strikes_no_other` and `test_an_unfinished_or_mirrored_addition_strikes_nothing` are expected to fail.
