# STOP-33: one standby's garbled settings blocked every election

**Found by** a model, which garbled a real standby's `postgresql.auto.conf` and restarted the primary.

**Cause.** PostgreSQL then applies no reload, so the node never joined the recess. The keeper looked only at a database that gave no reading.

**Fix.** The keeper removes that file when PostgreSQL cannot read it, since it names only the witnesses. It also restarts any open database that has owed its vote for 10 s, once for each election.

**Test.** `test_a_standby_that_cannot_join_an_election_mends_itself` fails at 988ffa1c, with that file and with a frozen Patroni.

**Cost.** One query a second.
