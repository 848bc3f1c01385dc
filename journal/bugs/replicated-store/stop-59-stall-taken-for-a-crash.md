# STOP-59: a stalled disk was taken for a crash

**Found by** a model, attacking [the fix of LOSS-25](loss-25-own-recovery.md) on real nodes. It was never released.
With one of three nodes dead, the primary's disk froze for 12 s, and the store stayed down until the dead node returned.

**Cause.** A stalled PostgreSQL could not say where its log ended. The keeper killed it, which ended its proof.

**Fix.** The keeper goes on asking while PostgreSQL lives, there is no other primary, and some node cannot vote. An unproven vote would then be of no use.

**Test.** `test_a_primary_that_stalls_while_a_node_is_dead_keeps_its_vote` fails without the fix.

**Cost.** Such a node can take 45 s to end after SIGTERM.
