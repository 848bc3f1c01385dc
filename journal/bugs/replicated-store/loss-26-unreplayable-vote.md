# LOSS-26: a standby voted with log that it could not replay

**Found by** a model, testing real nodes. A standby's replay lagged, a block ahead of it went bad, and the primary crashed. That standby won, and the two sound disks gave up their logs.

**Cause.** The vote came from `IDENTIFY_SYSTEM`, which gives what was received. A promotion begins where replay ends.

**Fix.** A vote names what was replayed. Whatever was flushed beyond that must be the beginning of one record, by its length and its pages' headers, or the disk is damaged.
`pg_waldump` must also fail to read the next record, so that a replay which is only slow condemns nothing. The winner pads its log past the longest torn record of any equal vote.

**Test.** `test_a_standby_does_not_vote_with_log_that_it_cannot_replay` fails at 988ffa1c with a read that goes back in time. `test_modelled_faults.py` has the fault too.

**Tried and failed.** A vote first gave the torn record's end from `pg_last_wal_receive_lsn`, which a restarted primary does not know. It lost the tie, could not follow, and had to copy. The end is now read from the disk.

**Cost.** Among three nodes, such an election waits for the former primary.
