# LEAK-1: the record of removals held clients' names

**Found by** the operator and privacy testers, both models.

**How it showed.** It had matters' labels and terms, and whole precedents. Keys' labels, which may name a client, were in it too.

**Cause.** It listed the tables to leave out, so each new table went in.

**Fix.** `IN_A_RECORD` in `store/copying.py` names each table and column that goes in. A restore takes terms and precedents from the backup, repeats withdrawals by id, and prints the time after which a Hide may be forgotten.

**Test.** `test_a_record_of_removals_holds_nothing_that_was_typed` in `tests/store/test_restores.py`, which failed without the fix. `test_backups_carry_the_columns_and_tables_that_a_migration_adds` now checks that a new table stays out.

**Cost.** A restore with only a record loses the terms hidden and the precedents published since the backup, and says so. Existing records still hold names.

**Tried and dropped.** Considered and not built: hashes of the hidden terms. A name is easily guessed from its hash.
