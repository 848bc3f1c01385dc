# STOP: a returning gateway was shut out of an idle database

**Found** by a model that tested the fix of [STOP-20](stop-20-connections.md), which caused the first two faults below.

## Early nodes kept their connections

**How it showed.** A role was limited to 25 connections, for two gateways and two coordinators. One of each restarted while the other gateway was busy. Long after all was idle, the returning gateway had not started, or was ready and answered lists with 503. It dialled 28 times a second.

**Cause.** A pool that had grown while there was room never shrank, so early nodes kept three quarters of the limit. A refused pool that held nothing searched for the primary, found it, and was refused again, with no pause.

**Fix.** A pool that holds more than two connections asks once a second how full the server is, and closes spare ones while it is beyond three quarters (`store/postgres/pool.py`). A gateway's search for the primary obeys the same rule as its other connections, and waits a second when it is refused. So searches also stay out of the coordinators' tenth.

**Tests**, in `tests/store/test_connections.py`, all seen to fail without the fix: `test_late_gateways_get_the_connections_that_an_early_one_can_spare`, idle and busy, and `test_a_gateway_that_finds_no_room_dials_once_a_second`.

**Cost.** One query a second for each pool that has grown, and one more in a gateway's search for the primary. A connection still counts until it has asked, so a burst of dials can fill the server for a moment.

**Considered and not built.** Closing idle connections leaves a busy gateway its share. A short life for every connection would make roomy installations dial and prepare again all day.

## No node started where statistics are hidden

**How it showed.** With `pg_stat_activity`, `pg_roles` or `pg_stat_database` revoked, a gateway waited for ever with "permission denied". The tester read this from the code, and a test confirmed it.

**Fix.** A limit that the role may not read is not heeded (`store/postgres/room.py`). Such a limit must allow each node its full number, or STOP-20 returns. Counting the database's connections in place of the role's was rejected: other roles' would then shut gateways out.

The check of standbys read `pg_stat_activity` too, which stopped every node. It now takes senders from `pg_stat_replication`, and where it must, tells subscribers by their slots, which errs towards a pause.

**Tests.** `test_a_gateway_works_where_it_may_not_see_who_is_connected` and `test_standbys_are_seen_by_a_role_that_may_not_read_pg_stat_activity` failed without the fix.

## A full server was taken for a wrong address

**Found** when the heartbeat's test was made as strict as the one that it had replaced: 3 s, with the refused gateway still dialling.

**How it showed.** A starting node gave up with "no pg_hba.conf entry ... no encryption".

**Cause.** Under `sslmode=prefer` the driver answers "too many clients" by trying without TLS. If a place has come free and the server demands TLS, that second refusal looked like one that only the operator can mend.

**Fix.** The first error is the one that counts (`store/postgres/servers.py`). `test_a_full_server_is_not_taken_for_one_that_forbids_us` failed without it.
