# A placeholder in another spelling is put back, or pointed out

Bug: WRONG-101.

**The problem.** A tester, a model, had real models write a clause in capitals. "[PARTY 1] BE LIABLE TO [PARTY 2]" was not put back, and the page said that no name was known. So it was with "[party 1]" and "[Party1]". "Party One", "party 1" and "PARTY_2" were not even pointed out, and the Word file said that the names had been put back.

**The rule.** Brackets show that a placeholder is meant, so within them any case and separator is put back. Without them the words may be prose, so any such spelling of a known label is listed in `unknown_placeholders`. Streams, the page and the Word file all use those two functions.

| Option | Verdict |
| --- | --- |
| Point everything out, and put nothing more back | Not built. She would retype the parties in every clause in capitals |
| Put bare spellings back too | Not built. "Give each party 1 copy" would get a name, and text never changes once it is shown |
| Put "[Party One]" back | Not built. Precedents have such blanks, and only labels with digits are kept from colliding with ours |
| Spare a loose spelling that the prompt has too | Built, and undone. It took 51 ms for each stream of a contract of 450,000 characters, against 3 ms. And her own "Party One" beside our [Party 1] is in doubt anyway |

**Old sessions.** Putting back changes the text, so it is masking rule 3, and a stored session keeps its rule. Pointing out changes no text, so it holds for all.

**What had to follow.** A precedent's own "[party_1]" would now become a name. So it reserves its number, or is hidden, as "[Party 1]" always was. And a word that the models build on such a placeholder is hidden in continuations.

**Limit.** Other words for a party, such as "the First Party" or "Party A", are not known to be placeholders.

**Tests.** `test_another_spelling_is_put_back_unless_the_session_is_older`, `test_a_prompts_own_blank_in_another_spelling_stays_a_blank`, and in Chromium `test_another_spelling_is_put_back_or_pointed_out_everywhere`.
