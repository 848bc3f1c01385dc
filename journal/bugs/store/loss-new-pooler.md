# Through PgBouncer the tables went to `public`

**Found by** a new tester of the operator's tools, a model.

**How it showed.** With `ignore_startup_parameters`, nodes worked in `public`, and a direct connection then made a second, empty installation.

**Cause.** Nothing checked that the connection's settings had arrived.

**Fix.** A connection is refused unless PostgreSQL says that its `search_path` came from the client.

The first fix looked only at the value. Trials with PgBouncer 1.18 then showed that `ALTER ROLE ... SET search_path = enbanc` got round it: in session mode the store opened with the role's isolation level and statement time-out, and in transaction mode statements failed. With no `ignore_startup_parameters`, the refusal looked like an outage. All three now name the pooler.

**Test.** `test_a_pooler_that_drops_our_settings_is_refused` in `tests/store/test_standbys.py`, which failed without either fix. It leaves the setting out, and runs no pooler.

**Cost.** An installation that ran so must connect directly, and rename its schema if that is `public`.

**Tried and dropped.** Nothing else was tried.
