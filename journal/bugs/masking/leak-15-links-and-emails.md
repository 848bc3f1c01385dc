# LEAK-15: part of a link or of a wrapped email stayed readable

**Found by** the page tester, a model.

**How it showed.** A link was hidden up to its first `%20`, and "jane.roe@" stayed when the address wrapped there.

**Cause.** Detection reads `%20` as a space, and an email could hold no line break. A link also ended after 200 characters.

**Fix.** Links are also looked for in the text as it was typed, up to 2,000 characters. An email may wrap beside its @ or within its host.

**Test.** `test_a_link_or_a_wrapped_email_is_hidden_whole` in `tests/gateway/masking/test_finding.py`. All six cases failed without the fix.

**Cost.** An email that wraps after a dot before its @ still shows that first piece, which cannot be told from a sentence's last word.

**Tried and dropped.** Nothing else was tried.
