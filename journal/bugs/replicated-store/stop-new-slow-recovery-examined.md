# A slow recovery stopped the store while a node was away

**Found by** `test_a_log_that_ends_in_mid_record_is_followed_without_a_new_copy`, which failed once at a load of 130 on 32 cores.

**How it showed.** One standby was down and the primary's PostgreSQL had crashed. It came back undamaged, both nodes voted with the same log, and nobody was elected until the third returned.

**Cause.** Patroni needed over 10 s to start the database again, so the keeper stopped it to look for damage. A node that does so no longer counts as caught up, and the election then takes all three.

**Fix.** The keeper waits with that examination until both other nodes answer. Until then no outcome of it could lead to a primary.

**Test.** `test_a_database_that_is_slow_to_open_is_not_stopped_while_a_node_is_away` in `tests/replica/test_recovery.py` failed without the fix. The test that found it is unchanged.

**Cost.** Such damage is named only once the absent node is back.

**Tried and dropped.** Nothing else was tried.
