# A word that may be a verb is hidden, named, and released alone

Bugs: LEAK-54 and LEAK-74. It replaces the fixes of [WRONG-41](bugs/masking/wrong-41-verbs.md) and [LEAK-83](bugs/masking/leak-83-distant-verbs.md), and [the first attempts](bugs/masking/leak-54-clause-subjects.md) at these two.

**The problem.** "Spark Quillon to pay the rent" names a company, and "Force Quillon to pay the rent" is an instruction. Detection guessed between them from the rest of the sentence, from lists of what follows each verb, and by asking the model about the word in two frames. A wrong guess either sent part of a name, or took her verb away without a word. Four fixes had only moved the line between the two.

**The rule.** A detected name whose first word opens a sentence, or is in lower case, and may be a verb, is hidden whole. The word is listed in `possible_verbs`, the page shows it with a warning, and releasing it sends that word alone. It is not in doubt if she hid the name herself, or if the name also stands in mid-sentence. The list and the release need only the text and a dictionary, so they work on names that a matter or a source remembers.

**Options.** The instructions are the 400 of `tests/gateway/masking/passages/`, model-written and model-labelled. The names are 12 verbs before 2 names in 6 sentences, which I, a model, chose to be hard.

| What leaves a first word readable | Of 144 names, partly readable | Of 400 instructions, intact | Intact once the listed words are released |
| --- | --- | --- | --- |
| The guesses (before) | 63 | 382 | 382, with none listed |
| A list of 109 verbs, unless a verb follows the name | 30 | 327 | 390 |
| That list, if the sentence goes on and has no auxiliary | 18 | 316 | 390 |
| The same, and the model may drop a first word that it takes for no name | 36 | 335 | 390 |
| **As the third, with 91 verbs** | 6 | 305 | 390 |
| Nothing | 0 | 233 | 390 |

The fourth row is LEAK-74: the model, and no rule, had let "Engage" go. The chosen list lacks verbs that open real companies' names, such as Expand and Repay. Every option hid the same labelled names: 612 of 616 in the instructions, and 500 of 504 in the contracts.

**Why not the last row.** It would take the verb from "Require Quillon Ltd to pay", where no reader is in doubt, and from two instructions in five. A warning that comes so often is not read.

**What I had missed.** Once "Pay Zentara Marine Ltd" is one name, its short forms begin with "Pay", and `zentara_terms.pdf` would be sent. So the rest counts as a name too. And releasing "Target" as a verb at first uncovered it in "Target Freight Ltd" wherever that opened a sentence.

**Cost and limit.** A quarter of such instructions need one click, once for each verb and matter. 33 of 159 passages of contracts get a warning, nearly always needless, as for "Mark Price". A name that opens with one of the 91 verbs, in a sentence like "Give Quillon to pay the rent", still loses that word: those are the 6 above. [A later check](check-names.md#verbs-that-open-real-names) cut the list to 77.

**Tests.** `tests/gateway/masking/test_verbs.py`, and in Chromium `test_she_is_told_of_a_hidden_verb_and_releases_it_alone`. Tests that demanded a doubtful verb now demand it after its release.

The testers' script for WRONG-41 demands that "Bar", "Ban" and "Price" be sent unasked, which was the leak, and now fails. A copy that releases the listed words, and demands the same texts, passes.
