# Through PgBouncer the tables went to `public`

**Found by** a new tester of the operator's tools, a model.

**How it showed.** With `ignore_startup_parameters`, nodes worked in `public`, and a direct connection then made a second, empty installation.

**Cause.** Nothing checked that the connection's settings had arrived.

**Fix.** A connection whose `search_path` is not enbanc's is refused.

**Test.** `test_a_pooler_that_drops_our_settings_is_refused` in `tests/store/test_standbys.py`, which failed without the fix.

**Cost.** An installation that ran so must rename its schema.

**Tried and dropped.** Nothing else was tried.
