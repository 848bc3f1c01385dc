# LOSS-45: a restore from a node's folder dropped the log that its archive lacked

**Found by** a model that tested the operator's tools at 988ffa1c, from an earlier tester's lead.

**How it showed.** 20 of 21 drafts were gone and a revoked key worked, with exit status 0.

**Cause.** The restore took one file from `pg_wal`, and counted the archive's end as the store's.

**Fix.** It takes every file that follows on. If the node has log beyond a gap, or on a later timeline, the restore refuses as at any other gap.

**Test.** `test_a_nodes_folder_gives_the_log_that_its_archive_had_yet_to_take`.

**Cost.** None seen.
