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
| A dictionary with parts of speech, and the sentence's grammar | Chosen at first, and [replaced](#a-second-tester). LemmInflect's tables take 34 MB and need only NumPy |

The first word was a verb if the model doubted that it was a name, or if the dictionary had it as one and no finite verb followed the name in its clause.
I first thought that enough. It left "Bond" of "Bond Street Capital LLP in its capacity as manager" readable, and "Friends of" of "the Friends of Highgate Cemetery".
No labelled set showed either: a comparison with the old rules on 21 names made of common words did. A party's description now counts as no clause, and
words before "of" are a defined term only if contracts use them or a company with a legal form follows. The price: in a sentence with no verb,
such as "Target Freight Ltd to pay costs", the first word of a name stayed readable.

## A second tester

Another model wrote 200 more instructions before it read the rules, model-labelled, with many verbless lines, lower case, and names that begin with an ordinary word.
A shuffle with seed 38 held half back. That half was scored once for each row below, and its failures were never shown. A *new leak* is a passage in which a word of a name
is readable that e57d2b1 hid. Two grids then aimed at the weak spots: 50 names with an ordinary first word in 21 sentences, and 35 names of common words in 15.

| Rules | Held back: intact, of 100 | Names whole, of 142 | New leaks | Tuning half: intact, names, new leaks | New leaks in the grids, of 1,050 and 525 |
| --- | --- | --- | --- | --- | --- |
| e57d2b1 | 69 | 140 | | 67, 136 | |
| a371085, the rules above | 99 | **136** | **4** | 95, 130, 6 | **416**, not run |
| Listed verbs, only those of the tuning sets | 94 | 141 | 0 | 98, 139, 0 | not run, 12 |
| A longer list, written from memory | 96 | 141 | 0 | 98, 139, 0 | 1, not run |
| Final, without "Credit ... as" and "Engage ... as" | **95** | 141 | 0 | 98, 139, 0 | 0, 12 |

So the first rules bought their intact instructions with leaks: the price that had seemed small was two in five of the first grid. Grammar cannot tell
"Require Acme Ltd to pay" from "Target Freight Ltd to pay". Only the verb can, so the burden of proof is now on the verb.

| Evidence that a first word is a verb | Result on the first grid |
| --- | --- |
| The dictionary has it only as a verb | Not tried: Evolve, Inspire and Thrive are such words, and open many names |
| A list, or the model gives it a chance under 0.6 | 35 new leaks |
| A list, or a chance under 0.05 | 17, such as "Connect Fenwick Ltd as lender" |
| **A list; or a verb that opens names too, before what that verb takes; or the rest of the name stands alone in the passage** | 0. It also made the parsing of clauses needless |

An unlisted verb now goes into the placeholder, and the party gets a second number if another message names it. That shows in the preview, and a leak is for good.
The first 300 instructions fell to 287 intact, and the held-out contracts' needless words rose from 28 to 33. The longer list's author had written the held-back half,
so 94 is the figure for verbs that nobody foresaw. The first tester's fresh 100 were dropped, as they had now been tuned on.

The second grid showed whole names passing for defined terms, in 46 lines: "Silver Birches pays rent", "the Liability of Boots". A defined term now needs its article.
The 12 that remained, until [a later rule](#whose-defined-term), have one: "the Legal Services of Zentara lease" has the very shape of "the Trade Secrets of Zentara", and the firms read its common words.
Companies in lower case with a legal form are now found. People in lower case mostly are not, as at e57d2b1.

Three firms then served SmolLM2-135M-Instruct, since the stand-ins wrote no placeholder in 80 drafts. In 20 drafts, 12 of them with names, the stream equalled
the stored text and no stop was doubled. Six had made-up placeholders, which were all listed. The 20 drafts that e57d2b1 had stored read the same.
A preview of 3,600 and 36,000 characters, about 1,000 and 10,000 tokens, took 1.1 and 9.4 s against e57d2b1's 1.2 and 9.8: medians of five, on 32 cores at a load of 33 to 50.

## Whose defined term

Those 12 leaks were still there at 36f2b4c. All came from one guess: that contract words before "of" and any unusual word are a defined term.
I tried three rules on the second grid and the 300 tuning instructions, of which 286 were intact before. Each removed all 12.

| The words before "of" stay readable | Intact, of 300 | Verdict |
| --- | --- | --- |
| Only before a company with a legal form | 285 | It hid the term in "the Key Personnel of Sagamore Consulting Group" |
| Unless they end in a word such as Services or Systems | 286 | It fits the grid's two names, and not the kind |
| **Only before a whole name: one with a legal form, or a word such as Group** | 286 | Chosen |

Only the chosen rule was scored on the held-back half, once, with its failures unseen. Six new names of that shape, in the same 15 sentences, made a third grid.
A leak here is any passage in which a word of a name is readable.

| Rules | Leaks of 525 (new) | Of 1,050 (new) | Of 90 (new) | Held back: intact, of 100 | Names whole, of 142 |
| --- | --- | --- | --- | --- | --- |
| e57d2b1 | 91 | 88 | 11 | 69, from above | 140 |
| 36f2b4c | 103 (12) | 28 (0) | 43 (32) | 95 | 141 |
| Chosen | 91 (0) | 28 (0) | 11 (0) | 95 | 141 |

The contract passages' names and needless words did not change. The price is that the model again decides before a bare name: of 20 lines such as "Protect the Trade Secrets of Quillon",
2 now lose words to the placeholder, against none. Only detection changed, so stored masks and rule 2 read as before.
The 91 that both versions leak are names of ordinary words with no legal form, such as "the Shell lease". The manual now says so.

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
