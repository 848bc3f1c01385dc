# WRONG-62: a stop after an added sentence dropped others

**Found by** a model that attacked WRONG-42's fix in Chromium.

**How it showed.** Copy, Export and Revise lacked covenants that the revision had not reached.

**Cause.** An added sentence that shared its wording with a later one was taken for that one's revision.

**Fix.** Such a sentence counts as a revision only once what follows confirms it. Until then it is quoted as unplaced.

**Test.** `test_a_stop_just_after_an_added_sentence_strikes_no_other`.

**Cost.** More of a stopped revision's last words are left out of the clause and quoted.
