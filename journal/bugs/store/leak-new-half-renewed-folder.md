# A half-renewed identity folder kept an old revocation list

**Found by** a tester, a model, from reading [the fix for half-copied files](stop-new-torn-identity-file.md).

**How it showed.** In tests with real handshakes, not on running nodes. A folder had its new key and its old certificate, or the reverse, and then got a new `crl.pem`. Its holder still accepted a store node that the list revoked, and its store client logged nothing. The other links did not read that file either. And a whole renewal that was issued before a revocation, and copied in after it, put the older list back in force on links to the store.

**Cause.** The list was read only after the certificate had loaded, and the store's client fell back on the whole earlier folder. A node that had already learnt a list never wrote it again.

**Fix.** `Credentials` takes the list even if the certificate fails, and writes its own list back over an older one. The store's client joins the last whole key and certificate with any newer list that their authority signed, and logs the folder's fault once.

**Test.** In `tests/store/test_identity_folders.py`: `test_a_half_renewed_folder_takes_new_lists_and_says_what_is_wrong`, `test_a_half_renewed_folders_list_holds_on_the_other_links_too` and `test_a_renewal_that_was_issued_before_a_revocation_does_not_undo_it`. All failed without the fix.

**Cost.** Python loads keys only from files. So when a new list meets a broken folder, the earlier key is in a private temporary folder for a moment. If that cannot be written, the dial fails. An older list counts on links to the store until the node next looks at its folder.

**Tried and dropped.** Considered and not built: adding the new list to the old context. All lists carry the same date, so nothing would tell OpenSSL which is newer.

**A list that is cut short or missing.** A tester, a model, then showed a gateway dialling a revoked store node in both cases. A running node now writes its list back, unless the folder has a new authority. Two cases of `test_a_running_node_puts_back_the_list_that_its_folder_has_lost` failed without that. It takes until the node next looks at its folder.
