# After a new authority, the first revocation stopped every backup

**Found by** the second backup tester, a model, in the fix that compares backups by content.

**How it showed.** A backup was taken between the replacement of the authority and the new one's first `ca revoke`. Every later backup and record was refused, as the store "has lost a certificate's revocation", and so was a restore of that backup with the true store.

**Cause.** The lists were compared whenever both states named the same authority. But the old authority's list stays in the store until the new one publishes its own, so that backup held the new authority beside the old list.

**Fix.** `store/comparing.py` counts a list only if the later state's authority signed it.

**Test.** `test_the_list_of_a_replaced_authority_holds_up_no_backup_or_restore` in `tests/store/test_restores.py`. It failed without the fix.

**Cost.** None that was seen. **Tried and dropped.** Nothing else was tried.
