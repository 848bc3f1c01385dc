# Behind a TCP relay, network cuts still used up your own PostgreSQL's connections

**Found by.** the operator tester, a model.

**How it showed.** With a plain relay before the server, ten cuts of 10 s left neither gateway able to write, a minute after the last.

**Cause.** The relay answers the server's keep-alives for a client that has gone.

**Fix.** Each connection sets `idle_session_timeout` to 20 s. The pool discards a connection that has lain unused for half of that, so no write meets one that the server has ended. That was the objection in [the first fix](stop-8-dead-connections.md).

**Test.** `test_the_server_ends_an_unused_connection_and_no_write_notices`, which fails without either half. The tester's script makes real cuts, and now ends with both gateways serving. `test_a_coordinator_can_beat_however_many_gateways_want_connections` fills a server with unused connections, which now made room by themselves, so it keeps them for an hour. A second model found that `test_real_nodes_leave_the_last_tenth_to_a_coordinator_and_its_heartbeat` fills one too: with its nodes held up for 21 s, it failed on a closed connection. So each test of that file that fills a server keeps them.

**Cost.** One more statement for each connection, and a new connection after 10 s of disuse. A connection that is cut between preparing and running a statement is not idle to the server, so no timer ends it. `test_the_server_ends_a_connection_that_was_left_amid_a_statement` is an expected failure.

**Tried and failed.** Nothing.

**Mended.** The pool at first discarded such a connection unasked. A tester, a model, paused a gateway for 12 s beside a crowded server, which then gave it no new connection. The pool now asks `SELECT 1` on it first, and keeps it if it answers. `test_an_unused_connection_that_still_works_is_kept` failed before. A gateway that is paused for over 20 s does lose its connections, and then waits for room as a new one does.

**Left amid a statement.** Each new connection now ends those of enbanc's, in the same database and role, that have waited for their client amid a statement for 150 s. No node waits that long for one. `test_a_new_connection_ends_those_that_were_left_amid_a_statement_and_no_other` failed without it. It was not run through a real relay. It costs one more statement for each connection. The expected failure stays, since the server still ends none by itself: that takes a free connection, and a role that may read `pg_stat_activity` and call `pg_terminate_backend`.
