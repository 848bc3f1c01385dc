# New: a short hidden term, or the rest of a link, stayed readable

**Found by** a clients tester of 0.3.0's fixes, a model.

**How it showed.** With "zyx" hidden, `zyxⁱ` and `zyxbid` were sent. `quillon.com:8443/deals` and `quillon.com?deal=x` lost only the host. "Goetz" did not hide "götz".

**Cause.** A raised letter was folded into the word before it, terms of under four letters were never sought inside a word, and a link without a scheme needed a `/` after its host. An umlaut was found by dropping the term's e, which is too loose for short terms and so was not done for them.

**Fix.** A change to or from raised or lowered letters ends a word, and detection reads a name without its endnote's mark. A short term is hidden where it is joined to an ordinary word, and three letters of her own that spell no word are hidden like a longer term. A port, `?` or `#` continues a link. The text is also searched with its umlauts spelt out. Terms' keys, which are stored, are unchanged.

**Test.** `test_short_terms_marks_and_umlauts` in `tests/gateway/masking/test_hiding.py`, and the tests on links and an endnote's mark in `test_masking.py`. All but the case of Mᵐᵉ failed without the fix.

**Cost.** A hidden "Ian" may now take a placeholder inside a rare word, as a longer term could. Two letters in the middle of a word stay: the BP of `xbpx` looks the same as that of "subpoena".

**Tried and dropped.** Considered and not built: treating raised letters as punctuation, like raised digits, which would change stored keys and stop Mme from hiding Mᵐᵉ.

**Undone in part.** A tester, a model, showed that a three-letter Hide was replaced inside English words that the word list lacks, which spells it out: AXA gave `t[Party 1]ble`. Such a term is now hidden inside a word only where it is joined to one ordinary word. So `xkqvx` stays readable, and that case of `test_short_terms_marks_and_umlauts` is gone. Its cases for AXA and TUI failed before.

Another model checked that change of the test. It had also dropped `kqvco`, unsaid, and `kqvltd` and `kqvllc` were sent too. A short term now also shows before a company's legal form, and that case is back, having failed without the fix. `mykqv` and `kqvbidco` stay readable, as in 0.2.0: nothing tells them from a word that the list lacks.

A tester, a model, then showed that `bpag`, `bpaps` and `bpptyltd` were still sent: those forms matched only in their own case, or with a space between them. Up to four forms may now be joined, and that case failed without the fix. Matching them in any case was tried and undone: another tester, a model, got `[Party 1]se` for lapse and `[Party 1]ab Emirates`, which changes the text and spells the term out. So `bpag` stayed readable. The `rinse` case failed before that was undone.

That undoing left `bpptylimited` readable, as one more tester, a model, showed. Joined forms of five letters or more match in any case again, and that case failed without it.

**Narrowed.** A short form in lower case now counts where the whole can be no English word: the term starts with two consonants that start none (`bpag`), or the form ends none (`ingnv`). The BP and ING cases failed without it. Of the 285,977 words in Debian's `wamerican-huge`, the new rule would split only `HBase` and `mdse`, for someone who hides HB or MD. `sapse` has the form of lapse, and stays readable: `test_a_short_term_is_hidden_before_a_legal_form_that_also_ends_words` is an expected failure.
