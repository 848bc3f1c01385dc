# A revocation list from a wrong clock would have shut every client out of the store

**Found by** a tester of the operator's fixes, a model, as a lead.

**How it showed.** A client whose list was signed four days ahead failed its handshake. Shown in a test, not on a cluster.

**Cause.** OpenSSL refuses every server while the list is not yet valid.

**Fix.** A list has its root's dates.

**Test.** `test_a_list_that_a_wrong_clock_signed_shuts_nobody_out` in `tests/store/test_identity_folders.py`, which failed without the fix.

**Cost.** A list does not say when a grant was revoked.

**Tried and dropped.** Nothing else was tried.
