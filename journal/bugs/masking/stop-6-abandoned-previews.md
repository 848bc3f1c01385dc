# STOP-6: two abandoned previews held everybody's masking

**Found by** the privacy tester, a model.

**How it showed.** Another user's one-line masked draft took 21 s.

**Cause.** One ligature becomes 18 letters, so a passage grew after it was cut. And a hang-up freed the user's turn while her thread ran on.

**Fix.** Detection does not expand a character past four. A job counts as its user's until it ends, and no user gets all the searchers. At first detection ran in threads, metered like the others.

**Test.** `test_a_passage_cannot_grow_as_it_is_made_plain` in `tests/gateway/masking/test_finding.py`, and `test_abandoned_searches_hold_up_no_other_user` in `test_searchers.py` beside it. The first, and the second's form for threads, failed without the fix.

**Cost.** A user's long text is searched on one core fewer than there are searchers.

**Tried and dropped.** Nothing else was tried.
