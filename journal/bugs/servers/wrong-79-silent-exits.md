# WRONG-79: a faulty server could end without telling its twins

**Found** by a model that attacked [WRONG-70's first fix](wrong-70-states-of-an-unsound-twin.md). A server handed over wrong states, and before its next full probes it got SIGTERM, or began to raise errors on every text. 5 of 5 later drafts were wrong.

**Cause.** Twins relied on hearing of a later probe. And a probe that raised an error amid a pass did not count as failed.

**Fix.** WRONG-70's second fix holds states back until all the probes have passed, so it does not matter how the process ends. An error in any probe now counts as its failure.

**Tests.** WRONG-70's, and `test_a_model_that_fails_on_its_probes_amid_a_pass_has_gone_wrong`.

**Cost.** When a model fails on every text, its twins read their texts again.
