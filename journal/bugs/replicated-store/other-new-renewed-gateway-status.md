# A renewed gateway lost sight of the store's nodes

**Found by** a tester of the operator's tools, a model.

**How it showed.** Once its former certificate had expired, `enbanc status` said that no store node answered, until the gateway restarted.

**Cause.** Its watch on the nodes read the identity folder once.

**Fix.** `Peers` in `replica/status.py` follows the folder, and keeps the last usable files while new ones are half copied.

**Test.** `test_a_gateway_shows_store_nodes_its_renewed_certificate` in `tests/replica/test_identities.py`.

**Cost.** A look at three files twice a second.

**Tried and dropped.** Nothing else was tried.
