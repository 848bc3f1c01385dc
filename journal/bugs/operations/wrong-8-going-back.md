# WRONG-8: the previous release started on a newer store

**Found by** the operator tester, a model.

**How it showed.** 5b9b6e0 dropped `stop_at_clause_end`, which it did not know, and committed tokens past the clause's end.

**Cause.** 0.2.0 changed what a session means without raising the schema's version.

**Fix.** Version 6 makes every earlier release refuse the store. A release that adds a setting which changes text must raise the version, even with no change to the tables.

**Test.** `test_a_release_refuses_a_store_that_today_has_opened` in `tests/upgrade/test_stores.py`, for all three releases. It was not run without version 6.

**Cost.** Going back takes a backup from before the upgrade. A store that 0.3.0 has never opened is still at risk from 5b9b6e0.

**Tried and dropped.** Nothing else was tried.
