# LOSS-36: a backup gave a damaged store a new identity

A model that was testing 0.4.0 found it.

**How it showed.** With the first page of `documents` blank, a backup wrote a new id into the store. Every earlier backup was then another installation's.

**Cause.** The tools read documents without the inventory, and took the lost id for one that had never been made.

**Fix.** `stamps.document` falls back on the inventory's copy, which also covers the lineage, the retention period and the revocation list. Only a schema before 6 is ever given an id.

**Test.** `test_a_store_that_has_lost_its_id_gets_no_other` in tests/store/test_damaged_stores.py.
