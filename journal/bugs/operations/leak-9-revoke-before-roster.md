# LEAK-9: a stolen kit could not be revoked before the first roster

**Found by** the operator tester, a model.

**How it showed.** `ca revoke` refused the right store, while `ca list` showed the grant as revoked.

**Cause.** "No roster" was taken for "the wrong store", and the folder's own list was written first.

**Fix.** A coordinator notes its root in the store when it starts, and `ca revoke` goes by that. The folder's list is written only after the store's.

**Test.** `test_a_kit_is_revoked_before_the_first_roster_and_only_in_the_right_store` in `tests/wire/test_authority.py`, which failed without the fix.

**Cost.** After an upgrade, one coordinator must have started before anything can be revoked.

**Tried and dropped.** Nothing else was tried.
