# A slow answer from a fast store dated a Hide too early

**Found by** a tester of the masking fixes, a model.

**How it showed.** The store's clock was 2 s ahead, and its answers came 0.3 s late. A release that had reached a frozen gateway 0.1 s before a Hide took it back.

**Cause.** A reading gives the difference between the clocks only to within its round trip. Both choices took the least value, which is the safe one only for a release.

**Fix.** A Hide takes the greatest.

**Test.** `test_a_slow_answer_from_a_fast_clock_does_not_date_a_hide_too_early` failed without the fix.

**Cost.** Where the store's clock is ahead, a release that follows a Hide within a slow reading's round trip may leave the term hidden. Before this fix the tester saw that in 8 of 191 pairs, with the store 5 s ahead and a gateway that paused. Clocks that differ by less than a round trip count as equal.
