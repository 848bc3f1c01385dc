# STOP-19: two requests overfilled a matter, and a long link could not be released

**Found by** the review and page testers, both models.

**How it showed.** Two drafts with 300 terms each left a matter that refused every request. Releasing a link of over 200 characters got 400.

**Cause.** The limit was checked on an earlier read. A release had the same bound as a Hide, although a mask could be longer.

**Fix.** The write is guarded by the choices that were read. A matter that is overfull already takes any request that adds nothing. A release may be as long as a mask.

**Test.** `test_two_requests_cannot_overfill_a_matter` and `test_a_placeholder_stands_for_no_more_than_can_be_released` in `tests/store/test_choices.py`. Both failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
