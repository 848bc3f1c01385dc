# WRONG-65: adapters whose scores follow the processor were seated

**Found** with [OTHER-27](other-27-model-folders.md). A PiSSA or OLoRA adapter failed `worker check`, but could still enter a roster. A twin, an audit or the reference on another kind of processor could then not reproduce its sessions.

**Cause.** PEFT factorises the base at each load, and only the check knew it. No blend was mixed: the fingerprint covers the factorised weights, so another processor's server is refused.

**Fix.** The model's offer carries the reason. The gateway and `enbanc up` put it in no roster unless one has had it for that firm, and a first `worker join` refuses it.

An existing seat names weights that no file held. So the first load now writes them into the adapter's folder, and later loads use them. The file's name is a digest of the base, ranks and scales, so no other base gets them. With MKL and PyTorch held to older instructions, a tiny PiSSA and a tiny OLoRA adapter each had another fingerprint without the file, and their own with it.

That file has [checksums](wrong-88-damaged-residuals.md).

**Cost.** Four bytes of disk for each adapted weight, which is about 28 GB if all of a 7B model is adapted, and one more reading of the base at each load. If the first load of a shared folder is on another kind of processor, the seated server is refused until the file is deleted.

**Tests.** `test_a_seated_pissa_adapter_is_the_same_model_on_another_processor`, `test_a_model_whose_scores_follow_the_processor_gets_no_new_seat` and `test_an_adapter_whose_weights_follow_the_processor_fails_only_that_check`.

**Rejected.** Refusing to load it would strand the sessions and audits of rosters that have it. A factorisation of our own would give those rosters other scores. Keeping only the small factors leaves their product to each processor.

**Open.** A folder that is never writable, or lacks the room, gets no file. The load logs that and goes on, since a refusal would strand the roster. That case of the first test is expected to fail.

**Limit.** A worker or gateway of 0.4 does not know the reason.
