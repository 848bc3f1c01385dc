# STOP-75: a flipped bit in one node's mark of a timeline stops the store

**Found by** a model that attacked the fixes for LOSS-55 and 56 on real nodes.

**How it showed.** With `offsite`, a bit was flipped in a mark of one standby's `.history`, and that standby won the next failover. The store stopped as if its disks were old, and both sound nodes set their databases aside.

**Cause,** from reading. The changed mark passes for another timeline. The root is [LOSS-58's](bug-loss-58-rotten-history.md).

**Open:** no fix has been tried. The marks came with the fix for LOSS-55 and 56. They stay, since those lost confirmed commits.

**Test.** `test_a_bit_that_flips_in_one_nodes_mark_does_not_stop_the_store` is expected to fail.
