# STOP-70: a worker that restarted killed its firm's tunnel

**Found** by a model that attacked [WRONG-61's fix](../coordinators/wrong-61-retrials.md). Workers that were started by `tunnel & exec enbanc worker` stayed out after `--trust`.

**Cause.** Before its `exec`, a worker killed all its children, including those that it had inherited.

**Fix.** It spares those that it had before it loaded any model, and their descendants.

**Test.** `test_a_restart_ends_the_back_ends_helpers_but_not_a_tunnel_that_the_worker_inherited`.
