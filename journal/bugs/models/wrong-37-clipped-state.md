# WRONG-37: state beyond float16 was clipped and served

**Found** by a model that tested suspected weaknesses. A network that overflows on one rare character passed the check, and 164 of 240 greedy tokens differed from Transformers'.

**Cause.** The pass counted clipped values, and only logged them.

**Fix.** It raises, and the worker's containment fails that session alone. A model that overflows on the fixed texts that it scores while loading keeps float32 state instead, under a new fingerprint. In the case all eight sessions now fail, with no token.

**Tests.** `test_only_the_text_that_overflows_float16_fails` and `test_a_model_whose_values_never_fit_float16_keeps_them_in_float32`.

**Cost.** A session that was written from clipped state can no longer be replayed or audited.
