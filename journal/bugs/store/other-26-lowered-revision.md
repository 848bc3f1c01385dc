# OTHER-26: a restore from sound sources gave a damaged store

A model that was testing 0.4.0 found it.

**How it showed.** After an upgrade, an undelete and a restore, masked drafts in the matter got 503.

**Cause.** Undelete made a scope with no choices anew at revision 0, and the restore copied that over revision 1.

**Fix.** Undelete takes a new revision from the user's counter, and no copy lowers a revision or a count.

**Test.** `test_an_undelete_lowers_no_revision` in tests/store/test_later_outcomes.py.
