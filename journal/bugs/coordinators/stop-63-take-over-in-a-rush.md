# STOP-63: in a rush, sessions under way waited for prompts that a twin had begun

**Found** by `test_taking_over_does_not_wait_for_the_prompts_that_are_queued`, once [WRONG-35's fix](../servers/wrong-35-probes.md) had a coordinator's early sessions checked too. With 40 prompts queued and a server lost, all 18 sessions stood for 5 rounds. With no checked sessions it was 2, which the test allows.

**Cause.** When prompts pile up, a pass reserves one reading for the sessions under way. A session that its twin has begun is one of those, though this server has yet to read its prompt. Such sessions ranked first and used up the reserve.

**Fix.** The sessions under way that lack at most 50 tokens get the reserve among themselves too. In that test, 9 then move in the first round and all 18 from the second, with or without checks.

**Test.** That one, with its original defaults and limits.

**Cost.** While prompts pile up, a pass may be longer by about one reading. Other passes are unchanged. No benchmark was run.
