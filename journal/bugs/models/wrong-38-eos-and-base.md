# WRONG-38: an adapter's EOS was banned, and its base was swapped

**Found** by two models that tested firms' folders. A LoRA tuned for chat wrote junk to its limit. An adapter whose `base` link dangled passed the check on other weights.

**Cause.** Only the configs' ids ended a text, and PEFT writes no config, so the tokenizer's own `eos_token` was banned like any control token. A `base` with no `config.json` was passed over for the next candidate.

**Fix.** The tokenizer's `eos_token` ends a text too. Fingerprints are worked out without it, so they stay, and a roster keeps its own conventions until it adopts new ones. A `base` that exists in any form is the only candidate.

**Tests.** `test_the_eos_token_of_an_adapters_tokenizer_ends_a_text` and `test_an_adapter_whose_base_has_moved_is_not_put_on_other_weights`.
