# LEAK-42: a running gateway served a half-restored store

A model that was testing 0.4.0 found it.

**How it showed.** A gateway that had opened the empty store accepted a revoked key during the restore, and after it was interrupted.

**Cause.** Nodes read the mark of an unfinished restore only as they open the store.

**Fix.** Every check of a key looks for the mark, and gives 503. A restore also refuses a store on which a node is beating.

**Test.** `test_no_key_works_in_a_half_restored_store` and `test_no_restore_fills_a_store_on_which_a_node_beats` in tests/store/test_later_outcomes.py.

**Cost.** A restore into a store that lists a node waits 5 s.
