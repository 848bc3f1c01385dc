# A revision that broke off changes nothing

Bugs: WRONG-99 and WRONG-62. It replaces the fixes of WRONG-42, 71, 74, 82 and 84.

**The problem.** `reach.py` guessed how far a stopped revision had come, sentence by sentence, and applied the changes up to there. Five fixes had each taught it one more shape of sentence. Testers, who are models, then found two more faults:

- Scripted models put a sentence on the Deposit before hers on the Rent, and were stopped. Hers was struck, because both said "U.S. Dollars", and the words after "U.S." passed for a sentence that was repeated.
- In Chromium, a stop inside a sentence that was added at the end exported "and the Supplier shall not be" as part of the clause. There was no warning, since the warning hung on some of her text being left.

The manual told her to read the redline.

**Why no guess can be right.** Up to the stop, a drop and a move are the same text, and so are a change and an addition.

The numbers are from [WRONG-62's trial](bugs/page-and-documents/wrong-62-added-sentence.md) of 6,370 stops of a real model's revisions.

| Rule | Stops that apply a change | Verdict |
| --- | --- | --- |
| Up to the last sentence repeated word for word | 535 | Strikes her sentence in the cases above, and in WRONG-62's |
| The same, with a list of abbreviations | At most 535 | Not built. It mends one case, and leaves WRONG-62 |
| Apply insertions, and strike nothing | Not counted | Not built. A changed sentence would stand twice, saying two things |
| **Apply nothing** | 0 | Chosen |

**The rule.** Unless the models ended it themselves, a revision's clause is the earlier one. Its text from the first word that differs is `unplaced`, and the Word file quotes it. `broken_off` drives every warning, so none depends on what text is left. An export without tracked changes follows the same rule: it too had held half a sentence, with a word of warning only on its second page.

**Gain and cost.** The 88 lines of `reach.py` are gone. In 8% of those stops she loses changes that were applied before. "Edit and continue" finishes the revision, and all of them then count.

**Tests.** `test_no_stop_changes_her_clause` stops 18 kinds of revision at every character, and demands her very text. It replaces ten tests that each demanded less of one shape, and two that demanded a strike. `test_copy_export_and_a_further_revision_have_the_same_clause` has the half sentence, in Chromium.

The testers' script for OTHER-11 looked for tracked changes in a revision that was cut off at 30 tokens, and can no longer run. A copy whose models end the revision passes.
