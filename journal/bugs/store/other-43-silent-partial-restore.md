# OTHER-43: a restore from a partial backup did not say what it lacked

A model that was testing the fixes to backups found it.

**How it showed.** The command reported success, and exited with 0.

**Cause.** The losses were carried into the new store's inventory, and nothing looked at them.

**Fix.** Every restore checks the new store before opening it. The command names each loss and exits with 1. A backup also notes the tables that it could not read whole, for the rows that no inventory lists.

**Test.** `test_a_restore_names_what_its_backup_lacks` in tests/store/test_damaged_stores.py.

**Cost.** A restore takes as much longer as `enbanc store check` takes.
