# STOP-68: a crash beside a dead node stops the store (partly open)

**Found by** a model, as a cost of [LOSS-25's fix](loss-25-own-recovery.md). With one of three nodes dead, a crash of another or of its PostgreSQL left no primary.

**Cause.** The crashed node's vote is unproven, so the election needs all three.

**Fix, for the primary's PostgreSQL.** The node outlives that crash, and knows who could confirm its commits. It now drops a witness that is neither heard nor connected, and notes where its log then ended.
Every later commit is on the remaining witnesses. So its vote is proven once its replay reaches that place and each of their proven votes. The election's rules are the same.

**Tests.** `test_a_crash_of_the_primarys_postgres_only_pauses_a_store_with_a_dead_node`, and `test_witnesses.py`.

**Cost.** A standby that was cut off confirms again only after the primary has admitted it, which takes a poll or two.

## What stays, and why

**A standby's PostgreSQL crashes as the primary dies.** Those two may be the only ones with the last commit. If that commit's block reads as blank, the standby's disk and its node's memory are exactly as if it had never come.
Only the dead primary knows, so an election that goes on in one case loses a confirmed commit in the other. `test_a_standby_whose_postgres_crashed_as_the_primary_died_helps_to_elect` shows it on real nodes. 0.4.0 elected there, and could lose that commit.

Two ways round were weighed and not built. The time at which the log's file last changed misses a write that had stalled. A relay in the node would know what PostgreSQL was sent, but every commit would pass through it.

**A whole node crashes.** Its disk may then be old too, and etcd has lost its majority, as in 0.4.0. `test_two_whole_disks_elect_after_one_crashed_while_the_third_is_dead` shows it on the rule alone.

**Tried again, and undone.** Keeping the proof at the last place that was seen lets the two elect. But with a bad last block of log, real nodes then lost a confirmed commit, where today they stay down.
