# LEAK-7: an older release overruled a later Hide

**Found by** the record, privacy and page testers, all models.

**How it showed.** In three ways: a release was written late, a slow request overtook a quick one, and a Hide that a continuation inherited lasted for that session only.

**Cause.** Choices were ordered by when they were stored, and a matter was taken to be newer than any of its drafts.

**Fix.** Each Hide has a stamp, which sessions and matters carry. A release lists the stamps that it takes back: those in its request's first read, less any that came after the request did. A term is hidden while one stamp stands. A matter keeps the Hides that its sessions inherit, but not their releases. The rule is in `gateway/masking/choices.py` alone. A gateway also applies the Hides of her requests that it has yet to save, which was a suspicion and did show.

**Test.** The model test, `test_hide_wins_over_a_request_that_overlaps_it` and `test_an_old_release_does_not_return_in_a_second_continuation` in `tests/store/test_choices.py`. All failed without the fix.

**Cost.** Choices from before 0.3.0 have no order, so an old session's Hide holds in its continuations until she releases the term once more. Two things cannot be seen: a Hide that another gateway has yet to save, and unless its client says so, that a release which was never saved is [a retry from another gateway](../api/leak-new-repeated-release.md), from before a Hide.

**Tried and dropped.** Ordering by time alone was considered. Skew between gateways would let a release win, and a release in one matter would overrule a Hide in another.
