# WRONG-42: a stopped revision doubled text

**Found by** a model that revised long clauses in Chromium, on real models.

**How it showed.** If she stopped soon after the models had dropped a passage, the export had a sentence twice, or two texts glued together. Copy lacked the unreached rest. Two blank lines became one.

**Cause.** A dropped passage counted only once more words had been kept after it than it had. Until then, and wherever a stop fell in new words, those stood before the unrevised rest.

**Fix.** `reach.py` follows the revision sentence by sentence, and words are compared from the last sentence that both texts have. The earlier clause takes over only within shared words or between sentences.
What was written beyond that is `unplaced`. It is quoted in a warning, and left out of Copy, Export and a further revision, which now have the same text. Each pair of line ends makes a paragraph.

A cap on the cost of a dropped passage was considered and not built: a new sentence that reuses a later phrase would strike all before that phrase.

**Tests.** `tests/gateway/page/test_stopped_revisions.py` stops nine kinds of revision at every character, and counts every run of three words. One test compares Copy, Export and Revise in Chromium.
Those revisions were written for the test, by a model, and not generated by a roster. There was no script to rerun.

**That was not enough.** A stop just after a sentence was moved up struck the passage that it jumped, and a later stop left a moved or reworded sentence beside its original.
[WRONG-62's rule](wrong-62-added-sentence.md) replaced the comparison of words, and fixed these too. `test_a_stop_just_after_a_sentence_was_moved_up_strikes_no_other` shows it.
