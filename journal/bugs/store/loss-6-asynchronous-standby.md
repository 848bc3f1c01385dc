# LOSS-6: promoting an asynchronous standby of your own PostgreSQL lost commits

**Found by** the store tester, a model.

**How it showed.** Sessions and keys were lost, a deletion and a revocation undone, and a session went back from 263 to 196 tokens.

**Cause.** An asynchronous standby got only a warning.

**Fix.** After every statement, and on every new connection, a node asks whether commits wait for every standby. If not, nothing is confirmed and the error says what to change. `promotes=synchronous` and `promotes=none` let an operator declare less.

**Test.** `tests/store/test_standbys.py`. Without the fix the write beside an asynchronous standby was confirmed.

**Cost.** One more round trip for each statement, unless `promotes=none`. An installation with asynchronous standbys stops until it is mended or declared. A standby that the primary knows nothing of cannot be seen.

**Tried and dropped.** `sync_state` would be simpler, but a role without `pg_monitor` reads it as null. So the setting is parsed. A check only on new connections misses a standby that is added later.
