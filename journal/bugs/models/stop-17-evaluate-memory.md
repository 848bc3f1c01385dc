# STOP-17: `evaluate --model` kept every passage

**Found by** the models tester, a model.

**How it showed.** 30,000 tokens took 464 MiB more than 1,400 did.

**Cause.** All passages were branches of one cache, whose trunk, BOS, never changed.

**Fix.** The cache is dropped after each passage.

**Test.** `test_evaluating_holds_one_passage_at_a_time` in `tests/models/test_transformers.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
