# A restore undid a retention period that 0.2.0 had set

**Found by** a tester of 0.3.0's fixes, a model, from reading. A test then showed it.

**How it showed.** Under 0.2.0 the period went from 30 days to for ever, and a backup was taken. It was restored with `--removals` naming a store from before that change: a disk image, or a restore of an earlier backup. The period was 30 days again, so sessions would have been deleted.

**Cause.** The settings of `--removals` overrule the backup's. A state that lacks a change is refused by [that change's mark](loss-4-settings-terms-and-precedents.md), and 0.2.0 left none.

**Fix.** A period with no mark overrules the backup's only if the backup too has an earlier release's schema, and the later state is known to have gone on from it. Otherwise the longer of the two is kept, and the command says so (`store/periods.py`). A state with no period never removes the backup's.

**Tests.** `test_a_restore_does_not_shorten_a_period_that_an_earlier_release_set` in `tests/store/test_restores.py` got the wrong period in five of its eight cases without the fix. `test_a_restore_repeats_a_later_shortening_only_if_it_can_date_it` guards the ordinary case. Both write the document as 0.2.0 did, and do not run that release.

**Cost.** Where the order is unknown and the shorter period was the later, sessions are kept until the operator sets it again.

**Again, with a record.** A tester of the masking fixes, a model, had 0.2.0 restore an older backup, and gave a record of that store as `--removals`. A record lists too few sessions to show what its store lacks, and 0.2.0 left no lineage, so it passed for a later state. A record's unmarked period now never shortens the backup's. `test_a_record_of_a_stale_store_does_not_shorten_an_earlier_releases_period` failed without that. A real shortening under 0.2.0 that only a record knows must now be repeated by hand, and the command says to check.

**Again, with an image.** A backup with 0.2.0's schema, and a disk image that lacks nothing of it but that change, hold the same as a store whose operator changed the period back. So the exception is gone: an unmarked period never shortens the backup's. `test_a_stale_image_does_not_shorten_the_period_of_an_earlier_releases_backup` was an expected failure. The test of a later shortening now expects the longer period, and the notice, where 0.2.0 made that change. Keeping sessions too long can be mended by hand, and deleting them cannot.

**Tried and dropped.** Weighed: a migration that marks the period by its value. It would refuse every restore across a real change.
