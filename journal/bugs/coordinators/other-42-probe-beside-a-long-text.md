# OTHER-42: a probe runs beside a text that exceeds the budget

**Found by** an existing test, after WRONG-35's fix. **Open.**

**How it showed.** Two caches held 1,565 tokens, where only a lone text may exceed the budget of 1,000.

**Cause.** A probe takes the room that is kept for drafts, and asks the pool for more only if it fails. Such a text leaves none.

**Tried, and failed.** Taking the probe's room from the pool keeps the bound, but pushes the text out after every pass: the test's 9,375 tokens were read as 609,617. A probe needs an empty cache of its own, so it runs beside the text, in its place, or not at all, and the last is WRONG-35. A back end that refuses the probe gets the second already.

**Test.** `test_big_sessions_of_several_coordinators_take_turns[above the budget]` is expected to fail. A second case holds the sessions to the old bound.
