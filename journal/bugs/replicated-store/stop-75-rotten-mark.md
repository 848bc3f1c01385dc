# STOP-75: a flipped bit in one node's mark of a timeline stopped the store

**Found by** a model that attacked the fixes for LOSS-55 and 56 on real nodes.

**How it showed.** With `offsite`, a bit was flipped in a mark of one standby's `.history`, and that standby won the next failover. The store stopped as if its disks were old, and both sound nodes set their databases aside.

**Cause.** The changed mark passed for another timeline. A primary also published its marks as it read them, so a flip there needed no failover.

**Fix.** [That of LOSS-58](loss-58-rotten-history.md). Marks are read only from a file that matches its checksum.

**Test.** `test_a_bit_that_flips_in_one_nodes_mark_does_not_stop_the_store`.
