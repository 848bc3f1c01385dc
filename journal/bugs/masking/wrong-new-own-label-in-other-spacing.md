# A prompt's own Party 1 could come back as a name

**Found by** a tester, a model, as a lead.

**How it showed.** With `Party 1` written with a no-break space or a line break, a company still got `[Party 1]`. If the models wrote the prompt's label back with a plain space, the lawyer read the company's name. It was shown on `hide` and `reveal`, and not with live models.

**Cause.** Labels were reserved only in the spelling that is revealed.

**Fix.** They are also reserved in any case and spacing, and without invisible characters. Revealing is unchanged, so stored sessions read as before.

**Test.** `test_a_prompts_own_label_never_becomes_a_name` in `tests/gateway/masking/test_hiding.py`. Twelve of its cases failed before.

**Cost.** Words such as `other party 2 days` make the numbering skip one, and a continuation that has them renumbers that name.

**Tried and dropped.** Nothing else was tried.
