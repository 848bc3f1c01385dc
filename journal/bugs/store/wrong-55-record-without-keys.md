# WRONG-55: the record of a store that had lost keys was useless

A model that was testing 0.4.0 found it.

**How it showed.** It was written with exit status 0, and a restore refused both it and the store as no newer than the backup.

**Cause.** A lost row was taken for one that the later state had never had.

**Fix.** A record takes lost keys from the inventory, and is checked for other losses. The comparison counts an entry as knowledge of its row.

**Test.** `test_a_store_that_has_lost_keys_still_tells_of_removals` in tests/store/test_later_outcomes.py.
