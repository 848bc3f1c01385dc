# STOP-9: after a new authority no worker started

**Found by** the operator tester, a model.

**How it showed.** `join` exited with 0, and each worker then exited with "the revocation list is not signed by this consortium".

**Cause.** `join` left the old authority's list in the folder.

**Fix.** `join` removes a list that the folder's root did not sign, also when it is run again.

**Test.** `test_a_firm_joins_a_new_authority_in_its_old_folder` in `tests/wire/test_authority.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
