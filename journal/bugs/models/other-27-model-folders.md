# OTHER-27: the routers' loss, and PiSSA's scores

**Found** by a model that tested firms' folders. Mixtures with `output_router_logits` were refused for an unrelated cause. A PiSSA or OLoRA adapter had another fingerprint with another processor's linear algebra.

**Cause.** The trace ran Transformers' training loss. PEFT repeats its factorisation at each load.

**Fix.** The setting is turned off for the trace. Such an adapter now fails `worker check`, with the cause and the remedy.

**Tests.** `test_the_routers_loss_changes_no_score` and `test_an_adapter_whose_weights_follow_the_processor_fails_only_that_check`.

Such an adapter now [gets no new seat](wrong-65-unportable-adapters.md), and [SIGTERM ends a model that hangs with the interpreter lock](../servers/stop-new-stuck-thread.md).

**Open.** LongRoPE still reads its original context in one pass.

**Tried, and failed.** Filling the long cache during the last quarter of the original context passes the test. But such texts then take twice the room that their leases count: with a full budget, all 28 sessions lost the caches that they were writing from. It does nothing for a text from a cache either. The worker's planner would have to count both the second reading and its room.
