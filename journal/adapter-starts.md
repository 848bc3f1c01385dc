# Only adapters that are known to load exactly are served (WRONG-95)

**Problem.** LoRA-GA subtracts the adapter's start from the base. The saved folder lacks that base, and PEFT cannot compute it again, so it silently loads the adapter on the whole one. A model that tested the release found that a tiny tuned model wrote its clause, and garble when served. On SmolLM2-135M after five steps, the lesson's loss was 2.83 as tuned and 2.98 as loaded. `worker check` passed, since its judge is the same load.

**Cause.** The code listed the starts that edit the base, and PEFT had gained another.

**Rule.** It lists the starts and variants that are known to be exact, and refuses all others at load, with the way to convert them. The special cases for DoRA, activated LoRA and `pissa_niter` went into that one refusal.

Each was tried on a tiny Llama with PEFT 0.22: its factors were perturbed, saved and served, and compared with the network that had never been saved.

| Start or variant | Largest relative difference | Now |
| --- | --- | --- |
| `true`, `false`, `gaussian`, `eva`, `orthogonal`, `mica`, `nora`, VeLoRA, MonteCLoRA | 0.3 to 0.5%, which float16 states explain | Served |
| KaSA | 0.6% | As [PiSSA](bugs/models/wrong-65-unportable-adapters.md) |
| CorDA, Astra, LoftQ | Not run: they need data or settings to start | Refused |
| Block-diagonal LoRA | It could not be traced | Refused |

EVA was run without its pass over data, which sets only the factors and their ranks.

**Wrong guess.** I took `init_lora_weights` for the whole kind. KaSA is switched on by another setting, and also factorises the base at each load, so its scores can follow the processor. Hence the list of variants, which is checked against PEFT's own mark on its settings.

| Option | Why not |
| --- | --- |
| See whether a load changes the base | LoRA-GA's fault is that it does not |
| Go on loading a LoRA-GA adapter that has a seat, as for PiSSA | That seat serves a model that nobody tuned. Its old sessions need no code: with `init_lora_weights` edited to `true`, the folder had the same fingerprint |

**Tests.** `test_a_start_that_is_not_known_to_load_exactly_is_refused` and `test_every_other_start_and_variant_is_served_as_it_was_tuned`.
