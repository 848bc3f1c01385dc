# Masking names and nothing else

"Give Quillon Widgets Ltd a right of audit" reached the firms as "[Party 3] a right of audit". The verb was gone, the party had a second number,
and releasing the odd chip sent the client's name in clear. Detection had been [scored on contracts](masking.md), by how many names it hid. Lawyers
mostly write instructions, and nothing counted what else was lost.

## The measure

Before any change I wrote 200 instructions and revisions, model-labelled with each name's party, and a shuffle with seed 0 held half back. One is *intact*
if every character outside the labelled spans arrives, and parties and numbers match one to one. The aim was 95% of the held-back half, with no more names missed.

| Set | Rules | Intact, of 100 | Names hidden whole |
| --- | --- | --- | --- |
| Tuning half | e57d2b1 | 37 | 178 of 179 |
| | ac5e3c7 | 99 | 179 |
| Held-back half | e57d2b1 | 31 | 151 of 153 |
| | ac5e3c7, scored once | **93** | 153 |
| A fresh 100, written after tuning on all 200 | e57d2b1 | 48 | 150 of 153 |
| | Final, scored once | **100** | 152 |

The first held-back figure missed the aim: four defined terms or trade terms and three verbs were hidden. That half then joined the tuning set.
The fresh set is easier, as the old rules' 48 shows, and one model wrote both the texts and the rules. So expect something between 93 and 100.
Of 23 scratch lines that were packed with defined terms, such as Spare Parts and Loading Port, 10 still got a needless placeholder.

On the contract passages, names stayed at 378 of 382 (tuning) and 122 of 122 (held out), and addresses and numbers did not change. Needless words in the held-out ones went from 33 to 28.

## A verb before a name

| Option | Result |
| --- | --- |
| Trust the model's chance for the first word | Of 48 opening verbs in the tuning half, it gave 16 a chance of 0.95 or more. It takes "Lock Verity Broadband Ltd" for a name as surely as "Swift Freight" |
| A verb is a word whose -ing or -ed form is in the model's vocabulary | It lacked Obligate, Empower, Refund, Excuse, Exempt, Shield and Cap |
| A list of drafting verbs | Not tried. I had written the held-back half, so its score would have meant nothing |
| **A dictionary with parts of speech, and the sentence's grammar** | Chosen. LemmInflect's tables take 34 MB and need only NumPy |

The first word is a verb if the model doubts that it is a name, or if the dictionary has it as one and no finite verb follows the name in its clause.
I first thought that enough. It left "Bond" of "Bond Street Capital LLP in its capacity as manager" readable, and "Friends of" of "the Friends of Highgate Cemetery".
No labelled set showed either: a comparison with the old rules on 21 names made of common words did. A party's description now counts as no clause, and
words before "of" are a defined term only if contracts use them or a company with a legal form follows. The price that remains: in a sentence with no verb,
such as "Target Freight Ltd to pay costs", the first word of a name can stay readable if the name occurs nowhere else.

## One number

Giving Quillon the very placeholder of Quillon Widgets Ltd would read best to the models. But a revision of `Quillon Widgets Ltd ("Quillon")` would come back with
the long name twice, and the audit could no longer demand the exact prompt. So a short name is another spelling, `[Party 1-2]`. Names are grouped when placeholders are given out,
from the prompt and its parent alone, so nothing new is stored. Two legal forms are two parties, and a short name that fits two stays apart.
Whether real models make up more placeholders now that they see more suffixes was not measured.

This also showed that a matter took short forms of its remembered short forms: Quillon Widgets looked like a person, so Widgets became a name in the next draft.

## The full stop

The stop of "Ltd." at a sentence's end is now the sentence's. That of "Inc." or "S.A." is both. Leaving it out of the name gives "Acme Inc shall", and keeping it gave "Acme Inc..".
So the firms get "[Party 1].", and revealing drops one stop. Stored drafts must not change, which called for a rule 3. But the released Python client accepts only rules 1 and 2, and would have failed on every masked
session, while it ignores new fields. The mask says `shares_stop` instead.

## A release

It used to free every detected term inside the released words. Now it frees amounts, and the released name's own short forms unless they are masked alone in the same prompt.
Releasing Ida Marlowe beside a lone Marlowe therefore takes two clicks. Nothing tells that case from a wrong chip "Give Marlowe", so it hides.

## In doubt, hide

Three known leaks came from rules that guessed in favour of the prose, and those rules are deleted. A line after a link's last `/` is hidden with it. A figure joined to an amount is part of it,
unless a unit of time, a percentage or a name follows. Her own short term is hidden inside anything that is no word.

That last rule needed the dictionary. I tried 28 names of two or three letters on 39,289 lower-case words of software licences. With the model's vocabulary as the test of a word, 32 were spoilt,
such as "perpetuity" by TUI, which would also give the name away. With the dictionary, 3 were.

## Made-up placeholders

Real models wrote one such as `[Party 2-1]` in 4 of 43 drafts. Putting Party 2's name there would be a guess in a legal text, so it stays and is listed in `unknown_placeholders`.
The list is worked out from the revealed text, so old sessions have it too.
