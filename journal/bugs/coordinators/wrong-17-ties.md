# A session failed on a tie that the rule decides

**Found by.** The core tester, a model.

**How it showed.** Greedy sessions with a penalty failed and blamed a firm, once more tokens tied for the lead than a list could hold.

**Cause.** The proof knew only each firm's cut-off, which then equals the leader's score.

**Fix.** `decoding/ties.py` uses the order of a list as well: a token that was left out ranks after the last one listed, by score and then by id. That bounds every token's integer mass.
The bounds go through the rule's own arithmetic, which is monotonic, so no margin is needed. It runs only after the last follow-up, and nothing more leaves a firm.

**Test.** `tests/engine/test_ties.py`. Its seven cases of ties failed without the fix, and a property test holds near ties to the reference.

**Cost.** Each such token takes five round trips, and a pass over the vocabulary for each firm at the coordinator.
