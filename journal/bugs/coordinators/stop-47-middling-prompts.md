# STOP-47: prompts of 11,000 tokens stalled everybody

**Found** by a model that tested the queue. On slow models, four such prompts took the others from 45 to 6 tokens/s.

**Cause.** Among short texts, a server read in turns only from 12,288 tokens, however slow it was.

**Fix.** From 4,096 tokens, a text that would take 2 s to read is long too. Shorter passes alone would have left reading nearly all of the time.

**Test.** `test_among_short_texts_a_middling_one_is_read_in_turns_at_a_slow_server`. In the case the others kept 20 tokens/s, with gaps of 0.5 s.

**Cost.** The four prompts took 47 s, against 31.
