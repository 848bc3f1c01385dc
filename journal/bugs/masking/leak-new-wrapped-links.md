# The end of a wrapped or very long link was sent

**Found by** a tester of 0.3.0's fixes, a model.

**How it showed.** The firms read a link's part after a line break or its 2,000th character, and the start of an email that wrapped onto a quoted line.

**Cause.** A link ended at any blank, and was looked for in one passage at a time. An email's line break could not be followed by `>`.

**Fix.** `gateway/masking/links.py` finds links in the whole text. It takes in the next line's first word if that has a link's signs, follows one such as `/` or `-`, or is no word. An email may wrap onto a quoted line.

**Tests.** Nine cases of `test_a_link_or_a_wrapped_email_is_hidden_whole` in `tests/gateway/masking/test_finding.py` failed without the fix. `test_a_link_does_not_take_in_the_prose_below_it` shows what stays readable.

**Cost.** After a line that ends in a link's `/`, the next word is usually hidden with it. A link that breaks with no sign before a plain word, and ends there, reads the same as a link followed by prose, so that word is sent.

**Tried and dropped.** Nothing else was tried.

**Attacked again.** Another tester, a model, broke links after `https://`, `(`, `,`, `;`, `--` and a Unicode hyphen, and before a query with an email in it. Any punctuation may now end a line, a link may break right after its start, and only a line that starts with an email counts as one. The same test has those cases.

That tester also found that matching had become quadratic: a link whose letters repeat has thousands of places, and each costs its length. A 120 KB preview had no answer in 45 s. A place now counts against the request's limit once for each 50 letters, so that prompt gets 400 (`test_a_long_link_that_overlaps_itself_is_refused_before_it_is_looked_at_everywhere`).

A later tester, a model, showed that a link before `,`, `;` or `)` took in a next word such as `Non-payment` or `365`. Ending the link there at a number or two joined words was tried and undone: the clients tester, a model, showed that the tails of `?ids=4471,` and `(2024)` were then sent. Nothing tells those from prose, and hiding too much is the safe side. The three cases of prose gave way to three of links in the first test, which failed with that rule.

`and/or` and `(ii)the` looked like more of a link, and were hidden with it. A word that is only words of grammar joined by `/`, with or without an item's number, now ends the link, unless it fills its line and more follows. If a link did end so, the firms read only those words. Two more cases of that test failed before, and four of the first test show what stays hidden. `buyer/seller` and `(ii)payment` still go with the link, since a path may hold such words and a name may be one.
