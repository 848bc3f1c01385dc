# LOSS-2: a deposed primary retook the leader key

**Found by** the store tester, a model. [The journal](../../failover.md) had reasoned about it.

**How it showed.** The new primary's Patroni gave the key up, and the old primary woke and took it. Both others began to rewind to it, and it won.

**Cause.** Patroni lets a running primary take a vacant key, whatever its tags say. It also creates the key when it ties it to its lease.
Mending [the rewinds](loss-1-rewind.md) is not enough: a standby that has voted but not yet followed the winner would go back to the old primary
and confirm its commits. The model shows that loss.

**Fix.** The launcher takes those ways of writing the key out of Patroni, which has no setting for it. Only an election writes it. Patroni may still
delete it, which calls an election.

**Test.** `test_a_primary_cannot_take_a_vacant_leader_key` in `tests/replica/test_machines.py`, which failed on 0.2.0's nodes.

**Cost.** It depends on four methods of Patroni 4.1, whose version is locked. If one is renamed, Patroni does not start.

**Considered and dropped.** Forbidding Patroni to delete the key would leave a failed promotion unnoticed for up to 30 s.
