# STOP-34: the store never formed with Debian's /etc/hosts, or with a proxy set

**Found by** a model, following the manual on real nodes.

**Cause.** A node listened on its name's first address, which was `127.0.1.1`. And etcd inherited `HTTPS_PROXY`, and dialled its peers through it.

**Fix.** A node whose name gives loopback on its own machine listens on every address, and logs that. No program inherits a variable that ends in `_proxy`.

**Test.** `test_a_node_listens_where_the_others_can_reach_it` and `test_no_program_of_a_node_is_told_of_a_proxy`.

**Cost.** Such a node's ports are open on all its interfaces, behind mutual TLS, unless `bind` is set.
