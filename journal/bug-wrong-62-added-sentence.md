# WRONG-62: a stop after an added sentence dropped others

**Found by** a model that tried WRONG-42's fix in Chromium. Copy, Export and Revise lacked covenants that the models had not reached.

**Cause.** Contracts repeat their phrases, so `reach.py` took an added sentence for a version of the next one, or of a later one.

**Fix.** A finished sentence that lacks words of its supposed original, or an inexact one that jumps a passage, is unplaced until what follows confirms it.

**Test.** `test_a_stop_just_after_an_added_sentence_strikes_no_other`. Over five additions written by models, the stops that lost text fell from 388 to 105.

**Cost.** A real change in the last sentence is quoted, and not applied.

**Open.** A stop inside an addition that is like the next sentence still reads as a change to it. An addition that mirrors the previous sentence can strike a short next one.
`test_an_unfinished_or_mirrored_addition_strikes_nothing` shows both.
