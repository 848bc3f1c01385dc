# LOSS-25: a node's proof outlived its PostgreSQL

**Found by** a model, testing real nodes. It zeroed one block of the primary's recent log, and killed a backend or the postmaster. All 20 confirmed keys were then gone from all three disks.

**Cause.** PostgreSQL or Patroni recovered as a primary, took the bad block for the end of the log, and wrote on. The node stayed in office, or voted as proven with a log that had grown. A demoted primary and a standby that restarted itself also stayed proven.

**Fix.** Only the keeper starts PostgreSQL, always as a standby. Patroni leaves each stop, recovery and rewind to it, and still stops a primary after 2 s if the keeper is frozen.
Proof ends with the process. The next vote is proven only if replay reaches a place beyond which the last process confirmed nothing.
An orderly stop first ends confirmations and then reads that place. After a crash only the end of the last file is known, which a log reaches when its disk has filled.

**Test.** `test_a_primary_that_crashes_over_a_bad_block_gives_way_to_the_whole_log` fails at 988ffa1c in both forms. `test_modelled_faults.py` has the fault too.
Two older tests killed a standby's receiver, and then needed its vote to be proven. They now end the receiver with SIGTERM.

**Cost.** A killed backend causes an election. With one of three nodes dead, it stops the store until that node returns or is replaced.

**Tried and dropped.** Keeping the proof after a crash if replay reaches the last place seen was only considered: that place is up to 0.1 s old, and a bad last block looks like the end.
A Patroni that only exited failed `test_a_primary_cannot_take_a_vacant_leader_key`, which freezes the keeper.

**Left, by reading.** The proof wrongly stands if the newest file of log vanishes within 0.1 s of being made, and no spare file follows it.
