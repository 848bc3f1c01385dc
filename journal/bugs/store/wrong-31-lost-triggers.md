# WRONG-31: with a trigger lost, a deleted file could be downloaded

A model that was testing 0.4.0 found it.

**How it showed.** After a blank page of `pg_trigger`, the deletion got 200 and did nothing, and the store was called whole.

**Cause.** Nothing compared the catalogue with the schema.

**Fix.** The check compares triggers and indexes with those that the migrations make. A node refuses a store that lacks a trigger. A file that has a tombstone reads as damaged, and a copy repeats its deletion.

**Test.** `test_a_lost_trigger_is_named_and_makes_no_deletion_a_lie` in tests/store/test_damaged_stores.py.

**Limit.** The mend is a backup and a restore. Making the trigger again would reuse the blank page under the catalogue's stale indexes. A node that is already running learns of the loss at its hourly check.
