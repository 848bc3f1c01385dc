# LEAK-63: a request under way missed a Hide in a branch of its family

**Found by** a model that attacked LEAK-57's fix.

**How it showed.** While a long continuation with no matter was searched for names, she hid a term in a sibling that had released a name. The long one was saved 4 s later, and a firm read the term.

**Cause.** Its write checks the revisions of the scopes that it refers to, and not those of their kin.

**Fix.** Revisions rise with each of her choices. So the write is undone if any family of its [origins](leak-61-other-stems.md) has a later one than the request read, and the request is masked again. That covers a family that did not exist yet.

**Tests.** `test_a_request_under_way_heeds_a_hide_in_a_branch`, and on both databases `test_a_request_that_is_overtaken_by_the_first_hide_of_its_kin_heeds_it`.

**Cost.** One more statement in a continuation's write.
