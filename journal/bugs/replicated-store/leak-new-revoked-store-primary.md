# A revoked store node stayed primary

**Found by** a tester of the operator's tools, a model.

**How it showed.** 30 s after `ca revoke` said Revoked, the node still took every prompt, and its PostgreSQL ignored later revocations.

**Cause.** Only servers checked the list. The node's old connections kept it in office, while its own new ones, by which it follows the list, were refused.

**Fix.** A store node ends when its certificate is revoked, and does not start with it. Since a stolen one would not, clients check the list too (`tls` in `store/postgres/servers.py`), and the nodes' polls of each other connect anew when it changes. So the other two find it silent, and replace it.

**Test.** `test_a_revoked_primary_is_replaced_and_returns_only_with_a_new_certificate` and `test_a_revoked_node_that_does_not_stop_is_no_longer_heard` in `tests/replica/test_identities.py`. The first failed without the fix.

**Cost.** Revoking two nodes stops the store. The list is published through the primary, so one that a thief controls can withhold it, which looks to the others as if nothing had been revoked. docs/security.md says what to do then.

**Tried and dropped.** Nothing else was tried.
