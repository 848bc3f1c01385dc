# LOSS-58: a flipped bit in one node's history of timelines ends every archive

**Found by** a model that attacked the fixes for LOSS-54 to 56 on real nodes.

**How it showed.** A bit was flipped in the free text of one standby's newest `.history`, and that standby won the next failover. All four archives then failed, and an empty node could not join. The status showed both.

**Cause,** from reading. No check covers a node's own history. A promotion copies it into the new one, which every standby fetches. LOSS-54's fix refuses to archive it, and `pg_read_file` refuses bytes that are not UTF-8.

**Open:** no fix has been tried. Standbys could compare their history with the primary's, and voters with each other's. LOSS-54's fix stays, since without it such an archive fails to restore under a clean status.

**Test.** `test_a_bit_that_flips_in_one_nodes_history_ends_no_archive` is expected to fail.
