# LEAK-3 on the page: hiding one term unhid another

**Found by** the page tester and, separately, the design reviewer, each, a model.

**How it showed.** Hiding "BQ" took "B&Q" off the list, as did कोमल for कमल, and the firms got the first. Releasing "$50.00" took back the release of "$5,000".

**Cause.** masking.js folded terms by a rule of its own, which dropped all marks and punctuation.

**Fix.** The page compares exactly. Releasing a chip must still take back an unsent Hide that is spelt otherwise, so the page asks the gateway which of those are the same term.

**Tests.** `test_a_second_term_never_takes_a_similar_one_back` in tests/gateway/page/test_previews.py. The tests of these faults were seen to fail without the fix.

**Cost.** The page cannot tell whether a matter's release occurs in the text in another spelling, so it lists all of the matter's releases. A release takes one small request for each unsent Hide.

**The same kind elsewhere.** prompt.js trims a precedent with JavaScript's `trim`, and domain/layouts.py with Python's `strip`. They differ on U+FEFF, U+0085 and U+001C to U+001F at the text's ends. That was left: the preview is made from the very text that is sent.
