# Half of a range of amounts was sent

**Found by** a tester, a model, as a lead.

**How it showed.** `$10-15 million` became `[Amount 1]-15 million`.

**Cause.** An amount had only one figure.

**Fix.** A dash and a second figure belong to it, unless that is a time or a percentage. After a currency, so do `to` and a figure with a scale such as million.

**Test.** The new cases of `test_each_is_found_whole` in `tests/gateway/masking/test_finding.py`. Two failed before. The figures for the held-out passages are unchanged.

**Cost.** `$5 to 2 million holders` is taken for a range.

**Tried and dropped.** Nothing else was tried. `10 to 15 million euros` and `$10 and 15 million` are still hidden in part, which `test_a_range_in_words_is_found_whole` shows. They have the form of `rose in 2020 to 15 million euros` and `$5 and 2 million shares`, where one placeholder would put wrong words into a draft.
