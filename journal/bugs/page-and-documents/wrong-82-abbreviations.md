# WRONG-82: the words after an abbreviation confirmed a change

**Found by** a model that read `reach.py`. It was shown in the comparison, and not on a cluster.

**How it showed.** A stopped revision had added "The Landlord shall pay interest at 5% p.a. on all late sums." Her sentence for the Tenant was struck.

**Cause.** "on all late sums." counted as a sentence that was repeated word for word.

**Fix.** A full stop before a word in lower case ends no sentence.

**Test.** `test_the_words_after_an_abbreviation_confirm_no_change`. Without this fix and [the next](wrong-84-ends-of-additions.md), it was seen to fail: only the Landlord's sentence was left.

**Limit.** An abbreviation before a capital or a number still ends one.
