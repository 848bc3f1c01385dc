# OTHER-27: the routers' loss, and PiSSA's scores

**Found** by a model that tested firms' folders. Mixtures with `output_router_logits` were refused for an unrelated cause. A PiSSA or OLoRA adapter had another fingerprint with another processor's linear algebra.

**Cause.** The trace ran Transformers' training loss. PEFT repeats its factorisation at each load.

**Fix.** The setting is turned off for the trace. Such an adapter now fails `worker check`, with the cause and the remedy.

**Tests.** `test_the_routers_loss_changes_no_score` and `test_an_adapter_whose_weights_follow_the_processor_fails_only_that_check`.

**Open.** A worker still serves such an adapter, with scores that follow the processor: refusing it, or factorising in another way, would unseat a firm whose roster has it. A model that hangs with the interpreter lock still needs SIGKILL, and LongRoPE still reads its original context in one pass. Neither was attempted.
