# LEAK-61: a later Hide does not reach back across every step

**Found by** a model that attacked LEAK-57's fix. **Open.**

**How it showed.** She continued a draft with no matter unmasked, continued that, and hid a term. "Try another seed" on the first draft sent the term.
The same holds if the step or the first draft has a matter, or if the first draft was only a second source.

**Cause.** Such a step stores no family, so the Hide's family is not named after the first draft.

**Not tried yet.** Every continuation could store its sources' families. That makes each unmasked turn of a chat take its user's lock, which needs a test under load.

**Test.** `test_a_later_hide_binds_across_any_step` is expected to fail.
