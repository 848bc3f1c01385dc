# LOSS-14: a move that ended between its last two writes left both stores closed

**Found by** the model that wrote the [first fix](loss-14-stranded-move.md).

**Cause.** Closing the old file for good and opening the new store are writes to two databases, and only the command could make the second.

**Fix.** The hand-over in the old file is the one commit point. Before it, the move writes all that the new store needs, and a note that it is whole, with the old file's path. A node that finds the new store closed reads that file, and opens the store if this very move has handed over (`store/fence.py`). The hand-over is never undone, so two stores cannot both open. The note counts only for the run that wrote it, so a second run that is refilling the store is not cut short.

**Test.** `test_one_store_opens_after_a_move_ends_between_its_last_two_writes` in `tests/store/test_restores.py`, which failed without the fix, and `test_a_whole_copy_opens_only_if_its_own_move_handed_over` for the ways in which two could open.

**Cost.** One more write. A node that cannot read the old file cannot decide: in the new store, a move that ended just before the hand-over looks the same as one that ended just after. Any node that used the old store can read it, and opens the new one for all.

**Tried and dropped.** Considered and not built: the new store's opening as the commit point. The old file would have to hold the new store's address and password, and could not open while that store was down.
