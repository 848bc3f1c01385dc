# WRONG-33: `store check` made a missing store and called it whole

A model that was testing 0.4.0 found it.

**How it showed.** A mistyped path gave exit status 0 and a new file.

**Cause.** The tools opened the store as a node does.

**Fix.** Check, repair and undelete use `existing_store`, which creates and migrates nothing.

**Test.** `test_no_tool_makes_a_store_where_there_is_none` in tests/store/test_damaged_stores.py.
