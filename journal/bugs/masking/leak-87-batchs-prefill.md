# LEAK-87: stopping a batch left the prefill of its text

**Found by** a model, while it fixed [LEAK-62](leak-62-other-cancels.md). A test with a gateway then showed the prefill still open.

**Cause.** A batch cancels its sessions in the store, and only the sessions' routes withdrew prefills.

**Fix.** Cancelling an open batch, or deleting its input file, first fails all her prefills that have no token.

**Test.** `test_stopping_a_batch_withdraws_her_prefills_that_wait`.

**Cost.** An unrelated prefill stops too.
