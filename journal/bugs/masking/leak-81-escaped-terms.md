# LEAK-81: a Hide that was spelt with an escape missed the plain words

**Found by** a tester, a model, on a real cluster.

**How it showed.** She hid `wibble &amp; wobble` as her pasted text had it. The matter's next draft had the plain words, and the firms got them (4 of 4).

**Cause.** A term was unescaped only if the text had an escape too.

**Fix.** A term with escapes is sought both as it is and as it reads, in any text.

**Test.** `test_a_term_with_escapes_hides_its_plain_words`.

**Cost.** Such a term is sought twice.
