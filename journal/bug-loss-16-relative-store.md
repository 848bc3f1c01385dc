# LOSS-16: a relative `store` followed the working folder

**Found by** the operator tester, a model.

**How it showed.** A node that was started from another folder made a new, empty store.

**Cause.** `store` was not settled against the settings' file, as other paths are.

**Fix.** A SQLite path is relative to the file, with or without `sqlite://`. If the working folder holds another file of that name, the node refuses to start and names both, so the upgrade cannot start an empty store either.

**Test.** `test_a_relative_store_is_relative_to_the_file` in `tests/test_config.py`, which failed without the fix.

**Cost.** An installation that relied on the working folder must give the whole path.

**Tried and dropped.** Nothing else was tried.
