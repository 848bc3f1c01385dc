# The same mask in every turn used up the limit on inherited terms

**Found by** the clients tester, a model.

**How it showed.** A program sent 300 Hides in each turn, and passed the outputs back. Turn 35 got 400, for over 10,000 masked terms.

**Cause.** Each turn's copy of a Hide has one more stamp, and each of its releases names another request. So every copy was kept and counted.

**Fix.** Copies of a Hide are joined as they are read, and of equal releases eight are kept (`gateway/masking/copies.py`). A Hide counts once for each 32 stamps, so the limit still bounds the work.

**Test.** `test_the_same_choices_in_every_turn_do_not_use_up_the_limit_on_terms` in `tests/store/test_choices.py`, with a lower limit. It failed without the fix.

**Cost.** If all eight releases were refused, a ninth was not seen, and the term was hidden. 500 Hides in each of 640 turns still reach the limit.

**Tried and dropped.** Counting only distinct terms was weighed. The copies would then be held without bound.

**Narrowed.** A request now holds up to 10,000 further releases as spares. They are checked for refusal like the rest, and one counts only when an earlier one is passed over. `test_a_confirmed_release_counts_after_eight_refused_ones` failed without that. Past the bound the term is still hidden: `test_a_confirmed_release_counts_however_many_copies_came_before` is an expected failure.
