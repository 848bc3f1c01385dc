# STOP-90: a history of timelines that had rotted before the upgrade stopped writes (partly open)

**Found by** a model, as a lead from [LOSS-58](loss-58-rotten-history.md). Another reproduced it on real nodes.

**How it showed.** One standby's newest `.history` was zeroed under 0.4.0, or a digit was changed. It won the election at the end of the upgrade. The nodes set their archives aside, and writes were stopped because the off-site archive seemed to have commits that the store lacked. No commit was lost.

**Cause.** 0.4.0 kept no checked copy, and a history is believed as it is first seen.

**Fix.** One that is garbled, and has no copy yet, is taken from the node's archive.

**Test.** `test_a_history_that_rotted_under_a_release_is_mended_from_the_archive`. With the zeroed file, the real nodes now keep their writes and archives.

**Open.** If a digit became another, both files are well formed, and the node cannot say which rotted. They also differ rightly if the archive is of a twin timeline. A majority of nodes could decide, and that was not tried.
By reading, a garbled history that a promotion under 0.4.0 has spread is in no archive whole, and is not mended either. The way out is to name a new place off site.
