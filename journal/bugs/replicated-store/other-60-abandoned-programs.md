# OTHER-60: a store node's programs outlived it

**Found by** a model, which saw one Patroni without its node. Another reproduced a way to that.

**How it showed.** The tether was killed, so the node began to stop. It was stuck, and [ended itself](stop-35-bounded-stop.md). PostgreSQL, Patroni and etcd ran on. One test did this in every run, and left them behind.

**Cause.** That last resort relied on the tether.

**Fix.** It first kills the node's descendants.

**Test.** `test_a_node_ends_after_a_fault_of_its_own_whatever_holds_it` now waits for them too.

**Left, by reading.** They still run on if both the node and its tether get SIGKILL.
