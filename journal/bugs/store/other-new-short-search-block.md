# Two gateways could seal a short block of the search index

**Found by** a full run of the tests, in which `test_a_block_that_cannot_match_is_not_read` failed once.

**Cause.** Both counted a full block of loose rows. One sealed it, and the other then sealed the few that were left. No search was wrong.

**Fix.** Fewer rows than a block stay loose. A reviewer, a model, showed that writers with overlapping rows still leave short blocks. That only adds filters: all 74 of its searches were exact.

**Test.** `test_the_loser_of_a_race_seals_no_short_block` failed without the fix.

**Cost.** None.
