# LOSS-58: a flipped bit in one node's history of timelines ended every archive

**Found by** a model that attacked the fixes for LOSS-54 to 56 on real nodes.

**How it showed.** A bit was flipped in the free text of one standby's newest `.history`, and that standby won the next failover. All four archives then failed, and an empty node could not join. The status showed both.

**Cause.** No check covered a node's own history. A promotion copies it into the new one, which every standby fetches. LOSS-54's fix refuses to archive it, and `pg_read_file` refuses bytes that are not UTF-8.

**Fix.** Each history gets a copy beside it, whose name ends with their checksum. The one that matches is believed, and mends the other before a start, before a vote and ten times a second.
If neither matches, the disk is damaged. The copies are in `pg_wal`, so they go wherever the histories go. Free text that was already unprintable when it was first seen is dropped.

**Tests.** `test_rotten_history.py`.

**Cost.** One small file for each election, and a few small reads at each poll.

**Not chosen.** Comparing with other nodes cannot say which of two is right. A checksum inside the file cannot cover its last line, which PostgreSQL writes and standbys fetch at once.

**Limits, by reading.** A history is believed as it is first seen. So damage stays if it comes in the 0.1 s before that, or if a standby fetches the file in the 0.1 s before its primary mends it.
