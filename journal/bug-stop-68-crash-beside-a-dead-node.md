# STOP-68: a crash beside a dead node stops the store (open)

**Found by** a model, as a cost of [LOSS-25's fix](bug-loss-25-own-recovery.md). With one of three nodes dead, a crash of another or of its PostgreSQL leaves no primary.

**Cause.** The crashed node's vote is unproven, so the election needs all three.

**Why it stays.** The dead node and the crashed one may have been the only two with a commit. A bad block or an old disk then looks just like a whole log that ends earlier, and electing would lose that commit.
A primary could record on a quorum that a dead node is no longer a witness. That changes the election's rules, and was not tried.

**Test.** `test_two_whole_disks_elect_after_one_crashed_while_the_third_is_dead`, on the rule alone.
