# LEAK-29: another matter's release uncovered a parent's name

**Found by** two testers (models).

**How it showed.** Quoting an answer from a matter that had released a company sent that name throughout a masked conversation. So did continuing a masked draft in such a matter.

**Cause.** The releases of all a request's scopes were pooled, and only an explicit Hide outranked them.

**Fix.** `Choices.heed` weighs each release against each line of sources, and against the request's own matter. If the line masked the name, the release counts only if it is in that line's scopes, or was made in a request that continued the line. Otherwise the name becomes a Hide of the request's own scope.

Ignoring the release for that one request is not enough. The next turn has the releasing matter among its parent's scopes, and would send the name.

**Tests.** `test_a_matters_release_does_not_uncover…` and `test_a_quoted_answer_brings_no_release_along`. `test_a_release_in_a_continuation_holds_for_that_line` guards the other side.

**Cost.** The matter's other drafts then hide the name too, until she releases it again, with `seen`.
