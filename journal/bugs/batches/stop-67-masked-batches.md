# STOP-67: one user's masked batches all but stopped everybody else's

A model that was testing the clients found it.

**How it showed.** Beside three batches of contracts, another user's batch started 5 lines in 45 s.

**Cause.** A line kept one of the gateway's three turns while its names were sought.

**Fix.** A line that may be masked takes only a turn of its own user's.

**Test.** `test_the_search_for_names_in_some_users_lines_holds_up_no_other_user` in tests/gateway/batches/test_promises.py.

**Cost.** A user's masked lines start one at a time, across her batches at a gateway.
