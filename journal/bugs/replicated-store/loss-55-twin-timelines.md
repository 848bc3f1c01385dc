# LOSS-55: two timelines had one number and one fork

**Found by** a tester of LOSS-29's fix, a model. After a quiet failover both newer disks were lost, and the former primary began their timeline again at the same place. When they returned, their commits were deleted.

**Cause.** A timeline was known only by its number and its forks. The keeper also did not ask about the reign when it chose what to keep.

**Fix.** A winner without a quorum of proven votes adds a comment with the recess's id to its history before it is promoted. PostgreSQL copies that into every later history.
One comparison, `History.leads_to`, serves returning disks and the off-site archive. A primary publishes its marks, so that such a disk confirms nothing meanwhile.

**Tests.** `test_a_history_that_lacks_confirmed_log_is_known`, `test_a_disk_does_not_follow_what_descends_from_another_timeline_of_the_same_number`, and `test_old_disks_leave_an_archive_that_has_more_alone`, which now fails over too.

**Cost.** One more flush in such an election.
