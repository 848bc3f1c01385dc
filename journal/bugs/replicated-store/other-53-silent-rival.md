# OTHER-53: a rotten old history made the primary's archive a rival

**Found by** a tester, a model, who attacked the fix for LOSS-59.

**How it showed.** With a digit changed in an older `.history` of that archive, the standbys fetched no more backups, under a clean status.

**Cause.** They judged the archive by all its histories, and its node mends only the newest.

**Fix.** They judge it by the newest, which includes the others.

**Test.** `test_another_nodes_archive_is_judged_by_its_newest_history`.
