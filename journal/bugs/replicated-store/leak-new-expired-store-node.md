# A store node with an expired certificate followed no revocations

**Found by** a model that read the code.

**How it showed.** A standby's certificate ran out while a gateway was connected. The gateway was then revoked, and 15 s later it still read a document that had been saved since.

**Cause.** The node reads the list, and throws the revoked out, by new connections to its own PostgreSQL. Those failed, while the old ones kept it in service.

**Fix.** A node ends when the certificate that it started with expires, as it does when that is revoked.

**Test.** `test_a_node_stops_when_its_certificate_expires` in `tests/replica/test_identities.py` failed without the fix.

**Cost.** If two nodes' certificates expire, the store stops at once, where it used to last as long as its connections. `enbanc store status` warns for 14 days before.

**Tried and dropped.** Nothing else was tried.
