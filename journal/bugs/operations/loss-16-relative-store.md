# LOSS-16: a relative `store` followed the working folder

**Found by** the operator tester, a model.

**How it showed.** A node that was started from another folder made a new, empty store.

**Cause.** `store` was not settled against the settings' file, as other paths are.

**Fix.** A SQLite path is relative to the file, with or without `sqlite://`. If the working folder holds another file of that name, the node refuses to start and names both, so the upgrade cannot start an empty store either.

**Test.** `test_a_relative_store_is_relative_to_the_file` in `tests/test_config.py`, which failed without the fix.

**Cost.** An installation that relied on the working folder must give the whole path.

**Tried and dropped.** Nothing else was tried.

**Again, with a tilde.** The operator tester found that nodes expanded `sqlite://~/store.db` and commands did not, so a move filled one file and the nodes started another. libpq's `host=… dbname=…` was taken for a relative file, with the same result.
Both now ask `config.store_file`. It refuses a bare address with `=` or `:` before any `/`, unless that file exists. `test_a_move_fills_the_file_that_nodes_open` and
`test_a_mistyped_database_is_not_taken_for_a_new_file` in `tests/store/test_restores.py` show it. A new file with such a name now needs `sqlite://`.

**Read twice.** A tester, a model, showed that a node refused `./site=a/s.db` and `./~/s.db`: its settings dropped the `./`, and the store then read the rest as an address. The `./` now stays. `test_a_nodes_store_is_the_same_file_when_its_address_is_read_again` failed without that.
