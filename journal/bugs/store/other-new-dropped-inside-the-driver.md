# A request got 500 in a failover of the store

**Found by** the outside check, with 24 firms of two servers.

**How it showed.** One `POST /v1/sessions` of over 18,000 got `internal_error`. The gateway logged an `AttributeError` from asyncpg.

**Cause.** The pool drops every connection when one fails. The driver was between two steps of preparing a statement, and used the protocol that the drop had taken away. Nobody took that error for a lost connection.

**Fix.** On a closed connection it counts as one, so the statement is repeated.

**Test.** `test_a_connection_that_is_dropped_inside_the_driver_is_only_lost` in `tests/store/test_connections.py`, which failed without the fix. It imitates the driver's step. The outside check was not run again.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
