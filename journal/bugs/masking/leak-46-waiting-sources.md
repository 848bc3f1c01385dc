# LEAK-46: a waiting source or sibling ignored a Hide

**Found by** a tester (a model), who attacked the fix of LEAK-27.

**How it showed.** With no matter, a waiting prefill, parent or sibling still went out with a term that she hid in continuing it.

**Cause.** Only sessions that referred to the Hide's scope were failed, and a line's first Hide founds a scope to which nothing earlier refers.

**Fix.** The request's sources are checked too. So, if it has any, are all her waiting sessions with no matter, since `mask_like` leaves no link by which to find a sibling.

**Test.** `test_a_hide_reaches_the_sources_and_siblings_that_wait`.

**Cost.** An unrelated waiting draft with no matter fails too, if it shows the term.
