# LEAK-91: a path's backslash took the first letter of a hidden term

**Found by** a tester, a model, who attacked [LEAK-88's fix](leak-88-more-escapes.md), which had caused it.

**How it showed.** With "Nestlé" hidden, `clients\nestl%C3%A9` went to the firms (4 of 4).

**Cause.** A text was searched as written, where the term still had its escape, and fully unescaped, where `\n` was a new line.

**Fix.** It is also searched with only HTML's escapes and a link's UTF-8 read, once, as before that fix.

**Test.** `test_what_only_looks_like_an_escape_takes_no_letter_from_a_term`.

**Cost and limit.** A text with both kinds is searched three times. Such a term can still be missed there if its own escape is one of LEAK-88's kinds.
