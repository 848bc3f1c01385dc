# WRONG-36: a bad cache spread to the twin

**Found** by a model that tested suspected weaknesses. Sixteen tokens' keys and values were overwritten at one server. Its twin took them and agreed, and 6 of 6 drafts ended wrong with no dispute.

**Cause.** The receiver computed the last token again, from the same damaged states as the sender.

**Fix.**

- The Transformers back end takes a digest of each token's state in the pass that computes it. It checks a session's whole cache after each pass that uses it, and whatever it exports. Damaged tokens are read again before the pass answers.
- The worker takes a digest of states as they leave any model, and checks it when they return from parking, the prefix cache or a twin. States in a back end's own form cannot be read, and have none.
- No digest reaches inside a firm's own back end. So where twins both score because there are few sessions, each now reads for itself, as unlinked twins do.

The case then gave no wrong draft.

**Tests.** `tests/models/test_sound_states.py`, `tests/worker/test_returning_states.py` and `test_with_few_sessions_both_score_and_so_each_reads_for_itself`.

**Cost.** A pass goes over its sessions' keys and values once more. With under 16 sessions, short texts are read twice.
