# WRONG-6: two models that score differently had one fingerprint

**Found by** the models tester, a model.

**How it showed.** An OLMo folder with another `clip_qkv` was seated for the same roster, and 6 of 12 sessions changed their tokens.

**Cause.** The fingerprint had the weights and one row of scores, but not the traced steps or their constants.

**Fix.** It now covers the whole traced graph. Existing rosters name the former fingerprint, so a server offers each model under both. The coordinators pin the former one to the first present one that they see, and refuse any other. New rosters get only the present one.

**Test.** `test_a_setting_that_only_rare_text_reaches_is_in_the_fingerprint`, `test_an_older_roster_is_served_under_the_former_fingerprint_by_one_model_only` and `test_a_model_still_answers_to_its_released_fingerprint`. The first two failed without the fix.

**Cost.** Every Transformers model has a new fingerprint, and loading hashes the weights twice. An upgrade of Transformers that only reorders steps now changes it too. If two such models already served one old roster, the pin cannot tell which came first, and `enbanc reference` takes either for that roster.

**Tried and dropped.** Hashing only the steps that the profile cannot see, such as clips, would have kept most fingerprints, but nobody can list those steps.
