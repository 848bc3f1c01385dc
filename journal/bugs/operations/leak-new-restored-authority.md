# An authority from a backup said "Revoked", and the firm served on

**Found by** a new tester of the operator's tools, a model.

**How it showed.** The backup was older than the firm's kit. After a new kit, `ca revoke` revoked only that one.

**Cause.** It knew only the grants in its own folder.

**Fix.** Coordinators list in the store each grant with which a firm connects, and `ca revoke` adds those. A later tester showed the same fault for a renewed gateway, so gateways and coordinators list their own grants, and gateways the store nodes' too.

**Test.** `test_a_folder_from_an_old_backup_revokes_a_firm_that_joined_since` in `tests/wire/test_authority.py`, which failed without the fix, and `test_a_gateway_lists_each_grant_that_it_uses_for_a_restored_authority` in `tests/gateway/test_status.py`.

**Cost.** A kit or identity from after the backup that no firm or node has used is still unknown to it.

**Tried and dropped.** Nothing else was tried.
