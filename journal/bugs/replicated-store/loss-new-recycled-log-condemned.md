# A sound node was condemned for log that it had rightly recycled

**Found by** a tester of the store's fixes, a model.

**How it showed.** A standby whose replay lagged was called damaged. The other standby was frozen, the primary came back with an old disk, and 75 of 1,182 confirmed tokens were gone.
A copy made with `check_pages = false`, or by a 0.2.0 node, was condemned at its first check. With two such copies the store waited for the operator.

**Cause.** [An earlier fix](loss-new-blank-outcomes.md) assumed that a sound node has the 768 MB of log behind its replay, back to its seal. PostgreSQL keeps a gigabyte behind what it has *received*.
And a copy that nothing checked, or whose disk was too full for a new seal, has its source's seal without that log.

**Fix.** That part is undone: a missing file of log is no damage, and the node seals its record afresh. At first only a wrong checksum or a blank page header in a file that is there counted. That [let blank log through](loss-new-blank-outcomes.md), so now every unreadable record does.

**Test.** `test_a_standby_that_lacks_the_log_since_its_seal_is_sound` failed without it. A full disk was not tried: it leaves the same state.

**Cost.** A node that lost a file of old log and also has a wrong bit in `pg_xact` is trusted again. `test_a_record_that_nothing_vouches_for_is_not_trusted` is the expected failure.

**Why an older disk won.** A damaged node voted as empty, and nobody can tell an old disk from a sound one. Now a standby remembers how far it has replayed, and if it is found damaged, its vote names that place.
Its primary had flushed all of that, so if both other logs are shorter, a second disk is bad, and nothing is elected. One fault never does that, and the model of elections still always heals.
`test_a_damaged_standby_holds_back_only_logs_shorter_than_it_had_replayed` and `test_an_old_disk_does_not_win_over_what_a_damaged_standby_had_replayed` show it. Both failed with the rule taken out. The vote has one more field, which older nodes ignore.
It is no promise for two bad disks. The place [outlasts a restart](loss-new-hold-forgotten.md) only once the damage has been found, and a primary's own log, or what a standby has only received, may rightly be longer than any other.

**Considered.** Measuring from the received end. A restart forgets that end, and it would not have helped the copies.
