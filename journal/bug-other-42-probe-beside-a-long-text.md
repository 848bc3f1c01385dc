# OTHER-42: a probe runs beside a text that exceeds the budget

**Found by** an existing test, after WRONG-35's fix. **Open.**

**How it showed.** Two caches held 1,565 tokens, where only a lone text may exceed the budget of 1,000.

**Cause.** A probe takes the room that is kept for drafts, and asks the pool for more only if it fails. Such a text leaves none.

**Not tried.** Taking the probe's room from the pool would push the text out after every pass. That is what happens if the back end refuses the probe.

**Test.** `test_big_sessions_of_several_coordinators_take_turns[above the budget]` is expected to fail. A second case holds the sessions to the old bound.
