# LEAK-40: running nodes kept a stolen authority's roots

**Found by** a model that followed 988ffa1c's steps for a stolen coordinator.

**How it showed.** A certificate under the stolen root went on serving, and the new kit was refused.

**Cause.** A node reloads its key and certificate, but reads the roots only as it starts.

**Fix.** A gateway, coordinator or worker stops, as on SIGTERM, when its folder's root changes. Reloading was not tried: a TLS context cannot forget a root, and every connection would have to end anyway.

**Test.** `test_every_node_starts_again_under_a_new_authority`.

**Cost.** A node with no supervisor must be started again by hand. Store nodes still need the restart that the manual names.
