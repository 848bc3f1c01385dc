# LEAK-10: `ca revoke` with another authority's folder said "Revoked"

**Found by** the operator tester, a model.

**How it showed.** Nobody was revoked, and the published list was wiped.

**Cause.** Nothing tied a store to an authority.

**Fix.** The command compares its root with the one that coordinators have noted in the store.

**Test.** `test_another_authority_revokes_nobody_and_wipes_nothing` in `tests/wire/test_authority.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
