# A model that always hung was never silent

**Found by** [the check of the release](../../release-check.md), a model, with WRONG-18's script.

**How it showed.** With a firm whose passes took 35 s, a session of two words showed `running` for 120 s and named nobody.

**Cause.** Since b454f7b5 a server counts as busy for [three times its forecast](../../slow-drafts.md#paused) of a pass. The forecast is learnt from past passes, so this one expected its hangs.

**Fix.** A server whose shortest pass took 2 s has no excuse. Any other gets at most 6 s, and three of its shortest passes for each token that the pass reads or restores.

**Test.** `tests/worker/test_long_passes.py`.

**Left.** A server that has slowed down since it started may still be excused for long if its passes read much text. One that has not yet timed a pass of a session has no forecast, so a first pass of over 2 s shows as `paused`.
