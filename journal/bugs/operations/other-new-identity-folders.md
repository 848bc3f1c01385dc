# A relative `identity=` followed the working folder, and a former authority's list filled the log

**Found by** a tester of the operator's tools, a model.

**How it showed.** The first by reading. After a new authority, nodes logged that a list was ignored every second or two.

**Cause.** Only a SQLite path was made relative to the file of settings. A list that was refused was not remembered.

**Fix.** Both paths are settled by one function, and each list is complained of once.

**Test.** `test_a_relative_store_is_relative_to_the_file` in `tests/test_config.py` and `test_a_former_authoritys_list_is_complained_of_once` in `tests/wire/test_authority.py`. Both failed without the fix.

**Cost.** A node whose working folder has such a folder, and is not that of its settings, asks for the whole path.

**Tried and dropped.** Nothing else was tried.
