# LEAK-10: of several revocations at once, some were lost

**Found by** the operator tester, a model.

**How it showed.** Eight commands all said "Revoked", and up to three names still worked.

**Cause.** The list was read and rewritten with no lock, in the folder and in the store.

**Fix.** The store's list is replaced only if it is still the one that was read, which also holds for two copies of the folder. The folder's is merged under a lock.

**Test.** `test_revocations_at_once_all_hold` in `tests/wire/test_authority.py`. It has no roster, so the old code failed it for LEAK-9's reason; the tester's script showed the race itself.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
