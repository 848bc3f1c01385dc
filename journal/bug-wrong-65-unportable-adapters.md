# WRONG-65: adapters whose scores follow the processor were seated

**Found** with [OTHER-27](bug-other-27-model-folders.md). A PiSSA or OLoRA adapter failed `worker check`, but could still enter a roster. A twin, an audit or the reference on another kind of processor could then not reproduce its sessions.

**Cause.** PEFT factorises the base at each load, and only the check knew it. No blend was mixed: the fingerprint covers the factorised weights, so another processor's server is refused.

**Fix.** The model's offer carries the reason. The gateway and `enbanc up` put it in no roster unless one has had it for that firm, and a first `worker join` refuses it.

**Tests.** `test_a_model_whose_scores_follow_the_processor_gets_no_new_seat` and `test_an_adapter_whose_weights_follow_the_processor_fails_only_that_check`.

**Rejected.** Refusing to load it would strand the sessions and audits of rosters that have it. A factorisation of our own would give those rosters other scores.

**Open.** A firm that has such a seat keeps it until it rolls out a merged model. The roster names weights that only one kind of processor computes and no file holds, so no loader can give them elsewhere. Writing them into the firm's folder at the first load was considered and not tried. `test_a_seated_pissa_adapter_is_the_same_model_on_another_processor` is expected to fail.

**Limit.** A worker or gateway of 0.4 does not know the reason.
