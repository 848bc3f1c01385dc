# Damage that stopped replay waited for replay to end

**Found by** a tester of the store's fixes, a model.

**How it showed.** A standby whose replay lagged lost power, and the last page of its `pg_xact`. It stayed "catching up" through 51 crashes. After a power cut the store elected nobody.

**Cause.** [An earlier fix](stop-new-vacuum-condemned.md) put a finding off until replay had ended, and ran no check meanwhile. Only checks counted crashes, and each start moved the node's place, so it never looked stuck.

**Fix.** While a finding waits, each loss of PostgreSQL counts as a check that was cut short. After three the database is examined, and that examination goes on to the end of the log, where others end at the first login.
It condemns only on PostgreSQL's own evidence of bad files, so a sound node that is merely restarted is not.

**Test.** `test_a_finding_that_waits_for_replay_counts_its_crashes` and `test_an_examination_to_the_end_outlasts_the_first_login` each failed without their half of it. Both use stand-ins. With the tester's script the node was condemned in both of two runs, after three and four crashes.

**Cost.** Such a node heals later than before the earlier fix: 49 s against 16 to 20 s, on a loaded machine. In the second run, at a load of over 100, it was still copying after 100 s.

**Tried and failed.** A test on real nodes, with a smaller transaction than the tester's. It passed without the fix too, so it was dropped.
