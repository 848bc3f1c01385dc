# STOP-29: a half-fetched timeline hid a whole log

**Found by** a model, testing real nodes on slow links. A new primary died in its first two seconds. The survivors panicked on promotion or passed for damaged, and their logs advised emptying them.

**Cause.** A standby fetches a timeline's first file from its beginning, and PostgreSQL prefers that file to the parent's whole one. Any such file counted as having entered the timeline.

**Fix.** A timeline is entered only if the disk has something at or after its fork. Each start removes the others. A running standby that aims for one restarts before it votes, in the orderly way that keeps its proof.
Messages now say to move a `data_dir` aside, where they said to empty one that might be the last.

**Test.** `test_a_timeline_that_was_half_fetched_hides_no_log` fails at 988ffa1c. `test_modelled_faults.py` has the fault too. Only the finder's script shows the restart of a running standby.

**Cost.** With five nodes, commits resumed 10 s after the second crash, in one run under a load average of 62.

**After a torn record,** the half-fetched file also hid the part of that record, so a sound log looked cut short and its node was condemned. A model found this by reading.
A node now restarts, which removes the file, before it judges its log. The test is `test_a_half_fetched_timeline_does_not_make_a_torn_record_look_like_damage`, with a stand-in for PostgreSQL.
