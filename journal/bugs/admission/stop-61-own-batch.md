# STOP-61: her own batch made her only draft a flood

**Found** by a model that tested the clients. The draft got 429.

**Cause.** Her running bulk work counted towards the sessions that make a flood.

**Fix.** It no longer does. There is no cost.

**Test.** `test_her_own_batch_does_not_make_her_draft_a_flood`, which failed without the fix.
