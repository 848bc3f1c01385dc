# STOP-30: a clean restart beside a bad disk stopped the store

**Found by** a model, testing real nodes. While another node's disk was full or copying, the primary was restarted, and nobody was elected.

**Cause.** A node was parked only if etcd's majority needed it. A node that could not vote still counted there, so the primary came back unproven.

**Fix.** Every clean stop parks, and leaves its token with the soundest peer. A test at the moment of stopping would miss a disk that fills afterwards.

**Test.** `test_a_clean_restart_only_pauses_the_store_beside_a_node_that_cannot_vote` fails at 988ffa1c.

**Cost.** Each stop packs etcd's files. The finder's two scripts now pause for 6 and 7 s, in one run each.
