# LOSS-18: a copy never fitted on a disk that was 75% full

**Found by** the store tester, a model.

**How it showed.** Over 50 copies in 90 s, each ending in "No space left".

**Cause.** The copy was always made beside the old database.

**Fix.** When a copy runs out of room, the node gives its own database up under [the rule for rewinds](loss-1-rewind.md), removes it and
`postgres.damaged`, and copies again. One that has already been given up is removed first.

**Test.** `test_a_node_with_no_room_for_two_databases_rejoins` in `tests/replica/test_machines.py`, which timed out on 0.2.0's nodes.
It needs root, to mount a small disk.

**Cost.** One wasted copy, and no `postgres.damaged` on such a disk. While the third node is down or must rejoin too, this one still needs the room.

**Considered and dropped.** Estimating the room beforehand: a node does not know the size of the primary's log, nor of its own damaged files.
