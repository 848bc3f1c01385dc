# Masking clients' names

Every precedent went to 23 rival firms word for word. Masking landed in 172aa39, and its matching and detection were rebuilt in
23f82e9. The first sections say how the first design was chosen; those from "One folded view" on say what replaced it.

## What finds the names

It had to install from PyPI or the model hub, stay out of a worker's install, and fit a gateway's 1 GB.

| Option | Result |
| --- | --- |
| Patterns alone | Found 8 of 413 company mentions and 2 of 8 people in the held-out passages. Clauses use short names, with no "Inc." |
| spaCy or Presidio | spaCy's models are not on PyPI, and its hub copy could not be fetched. Not measured |
| DistilBERT-NER on ONNX Runtime | The ONNX file could not be fetched, so it could not be tested |
| The same on Transformers | Needs PyTorch in every gateway. Not measured |
| The same in 20 lines of NumPy | 700 tokens/s a core at 128 tokens, 280 MB resident |
| **The same in 8 bits on CTranslate2** | 3,400 tokens/s, 135 MB resident |

CTranslate2's own converter needs PyTorch, so `convert.py` fills in its specification from the safetensors file. That peaks at about 560 MB,
so it runs once, in another process.

## The model alone is not usable

It learned from news, and takes a contract's capitals for names. With a threshold of 0.3 and only a list of roles to spare, words such as
"You" and "Warranty" became parties in most of 25 software licences. My guess that the danger was missed
names was half wrong: hiding "You" spoils every sentence. The rules were worked out on 22 invented passages and 50 licences:

- An unusual word is a name from a chance of 0.2. An ordinary one, such as Apple, needs 0.9, no article before it, and not to be a heading.
  "Ordinary" means that its stem is in the model's own vocabulary in lower case, so no dictionary is shipped.
- Text in capitals is shown to the model in ordinary case.
- Places stay, since a clause needs its governing law.
- One detection is enough: every other occurrence is found by spelling, as are "Acme" from "Acme Widgets Ltd" and "Roe" from "Jane Roe".

The held-out passages were labelled and run once, after the rules were fixed. They showed needless placeholders that a longer list would cure
("Disclosing Party", "MNDA"). Those were left, since the figures would then no longer be held out.

## What is stored

`prompt_text` keeps the real words and `masking.prompt` the masked ones. The reverse would have saved a copy of the prompt, but then previews, search,
exports, idempotency and `clause_start` would each have to remember to reveal. This way only the audit knows of both, and output is
revealed in one place, `Catalog.text_stream`.

Each spelling has its own placeholder, so revealing is exact and the audit can demand it. I first revealed only bracketed
placeholders, which made the stream simple. The first draft on SmolLM2-135M-Instruct began "Party 1 must pay". In 32 sessions, 41 of 111 uses
of a known placeholder had lost their brackets, so bare ones are revealed too, unless a figure goes on ("Amount 1,000").

A matter's terms could have been read from its latest session, with no table. Deleting that draft would then silently unhide a term in the next.
They have a table, and a trigger empties it with the matter's last session.

## Failing closed

A gateway without the model refuses to mask. Falling back to patterns would have looked like masking while 98% of company names went through.
Detection's cache is by user, or its speed would tell one lawyer what another had pasted.

## One folded view

Users found a dozen spellings that went out in clear: a soft hyphen in the term, `project_heron.docx`, a plural, a ligature, a no-break space. Each term was
a regular expression on the raw text, and prompts were tidied while terms were not. Now the text is folded twice, with offsets back. The plain view keeps case
and punctuation, for detection and word breaks. The other keeps only letters, digits and currency signs, and terms are found in it with `str.find`.

Dropping separators has a price that I had not expected: Heron is in "serve her on". So a match that splits a term into more words, all ordinary, is no match.
Matching inside words has the same trouble (Grant in "granted"), and counts only inside a word that the vocabulary lacks. A word that the models glue
to a placeholder (`[Name 1]ish`) fits no such rule, so a continuation reads its parent's tokens and hides exactly those words.

With no pattern per term, the shared cache of `re` is gone as a channel. Guessing which of two sets of eight names had been masked before, from the time of
`hide` alone, was right 118 times in 120 at 5b9b6e0, and 58 at 2b9bdf1. Aho-Corasick was considered and not built: it would still report
20 million overlaps for 100,000 dashes and 200 terms. A budget of 200,000 matches refuses that in 1.7 s of a busy core, and each match checks whether the client has gone.

## Her latest choice

The page sent an old draft's whole `terms` again, and the gateway wrote every settled term back to the matter, so a retry undid a later Hide. Now only
what a request itself chooses can overwrite a choice, and a matter overrules a parent. Timestamps on terms would have needed a migration, and rows that are already stored have none.

Labels that differ in case are merged when read, and each label in use gets a copy of the rows. A folded column would be neater, but SQLite cannot fold
Unicode in a migration or in the trigger that erases a matter's terms. A label whose sessions are all unmasked gets its copy with the matter's next masked session.

## Two rules for revealing

A draft cut off inside `[Party 10]` showed Party 1's name, and "Principal Amount 1%" became "Principal $900%". Changing how every session is revealed would have changed stored
drafts, and the text of a stream resumed across an upgrade. So a masking names its rule. The new kind is Identifier and not Number, because "Number 1" is ordinary prose.

## Detection, again

The first figures (3% of companies missed, on 565 passages of CUAD, MAUD, ContractNLI and Common Paper's agreements) hid the problem: those passages held 8 people and no address.
Signature blocks and notices are where names are. Now every run of capitals is a candidate, judged by its legal form, the labels around it, a list of contract words and
the model. An address grows from one sure part over its neighbours, in place of one pattern for each layout.

I wrote 114 passages in five sets, and scored each of the last four before tuning on it:

| Set | Names | Addresses | Identifiers | Other words |
| --- | --- | --- | --- | --- |
| 2, with DistilBERT | 81 of 93 | 21 of 25 | 39 of 39 | 7.6% |
| 3 | 57 of 64 | 14 of 15 | 25 of 25 | 2.5% |
| 4 | 44 of 48 | 12 of 12 | 16 of 16 | 6.3% |
| 5 | 64 of 69 | 9 of 10 | 21 of 21 | 2.7% |

The model was chosen on sets 1 and 2. Of 406 capitalised words of names, DistilBERT gave 12 a chance under 0.5, uncased BERT-base 15, and cased BERT-base 1.
The table has all four under nearly the final rules, which were tuned with cased BERT-base. Speeds are on short passages and a machine at full load.

| dslim's model | Names in the tuning sets, of 382 | Words a second | Held out, after the choice: names, addresses, other words |
| --- | --- | --- | --- |
| distilbert-NER | 373 | 610 | 122, 37, 2.6% |
| **bert-base-NER** | 378 | 350 | 122, 38, 2.5% |
| bert-base-NER-uncased | 373 | 380 | 121, 38, 1.5% |
| bert-large-NER | 379 | 100 | Not run |

So the rules gave nearly all of the gain, and the held-out passages cannot tell the models apart. If detection's speed matters, DistilBERT is the first thing to try.
GLiNER and a RoBERTa tagger could not be fetched. A spelling dictionary (Hunspell's, 50 MB resident) knew most of the defined terms that were taken for names, but also
Heron and Meridian; a test for endings such as -tion took its place.

Checksums cannot decide what to hide, since a mistyped number tells as much as a right one. Shape and label do nearly all the work. `python-stdnum` adds IBANs in lower case and bank codes with no label,
and `phonenumberslite` only tells a phone number from an identifier.

The 45 held-out passages were scored once the design was fixed, at 2b9bdf1:

| | Names, of 122 | Addresses, of 41 | Identifiers, of 71 | Other words, of 1,345 |
| --- | --- | --- | --- | --- |
| 5b9b6e0 | 100 | 20 | 23 | 52 |
| 2b9bdf1 | 122 | 38 | 70 | 33 |

One rule changed after that, for a case from outside them: the model took Grace Cook for a firm in "between Quillon Ltd and Grace Cook", so Cook was not remembered. A party of two or three
plain words now has a person's short forms. All four figures stayed the same. In 14,383 words of 60 software licences, real names included, the share hidden went from 3.5% to 3.7%.

## The rules and the held-out figures

### Which spellings are hidden

| A term | Also hides |
| --- | --- |
| Any | Other case, accents, ligatures, invisible characters and letters that look the same. Müller hides Mueller |
| Project Heron, Bath & Body | Any separator or none: `project_heron.docx`, `Bath and Body`, `bathbody` |
| Heron, BP | Plurals, and the inside of what is no English word: `myheron`, `bpbid`, and not "subpoena". A detected term of under four letters needs a clearer sign |
| Grace Cook, detected | Grace and Cook, but not "cook" |
| Quillon Widgets Ltd, detected | Quillon Widgets, Quillon and `quillon` |

Misspellings, initials and translations are other terms.

A party has one number, and each spelling its own placeholder, in the order of reading: Quillon Widgets Ltd is `[Party 1]`, and then Quillon `[Party 1-2]`.
A short name that fits two earlier parties gets a number of its own. The prompt's own "Party 1" is hidden too, if that stands for a name by then.

A release uncovers no other name inside the released words, and no short form that is also masked alone. Release those too.

### Matters and continuations

A matter keeps one user's choices (up to 500) and what was found in it (up to 2,000 terms, amounts aside). Its label's case, accents and spacing do not count.
A draft with no matter keeps its choices in the same way, for itself and its continuations that have none: its family.
There a release never reaches a parent's other continuations, and a Hide only may. To share choices, give the drafts a matter.
They are erased with the last session that is in the matter or family, or descends from one that was.

A continuation keeps the placeholders of its parent, and hides whatever its ancestors' matters and families hide. So does a response, for each response that it refers to.
It can descend from 1,000 matters and families, with 10,000 terms.

| A continuation in another matter, or in none | Then |
| --- | --- |
| Has an inherited Hide in its text or its parent's `terms` | Its own matter hides the term from then on |
| Releases an inherited Hide | It and its own continuations send the term. The parent's matter still hides it |
| Inherits a release | The term is sent, unless its own matter hides it. That matter does not keep the release |

### What the lawyer reads

A stream holds back text that may become a placeholder, so it still only grows.

| The models write | The lawyer reads |
| --- | --- |
| `[Party 1]`, or `Party 1` | The name |
| `[Party 1].` for Acme Inc. | One full stop. Such a mask has `shares_stop` |
| `Principal Amount 1`, `Party 10 days`, or a `Party 1` that the prompt itself had | The same words |
| Part of a placeholder, and are cut off | The name if only one can be meant, or else nothing |
| One that they made up or misspelt, such as `[Party 2-1]` | The same. `unknown_placeholders` lists it in the session, the stream's `done`, a finished choice and a response |

The models may also invent a figure where they saw a placeholder, and nothing points that out.
A session keeps its `masking.rule`, so its text never changes. Under rule 1, every known placeholder is simply replaced.

### What detection misses

Detection is for English: in any other language, add names yourself. It uses rules, [dslim/bert-base-NER](https://huggingface.co/dslim/bert-base-NER) (MIT),
the dictionary of `lemminflect`, `phonenumberslite` and `python-stdnum`. Each message is read alone. In doubt it hides, so a defined term,
a verb before a name, a figure joined to an amount or the word below a link can go into a placeholder. Write names with their capitals:
one in lower case is seldom found without a legal form. Common words after "the" can pass for a defined term.
Past a message's first 2,000 characters the rules still read everything, and the model only excerpts around words that may be names.

| Hidden whole | 45 hard passages, such as signature blocks | 100 instructions and revisions |
| --- | --- | --- |
| Names | 122 of 122 | 141 of 142 |
| Addresses | 38 of 41 | |
| Phone, account, company and identity numbers | 70 of 71 | |
| Other words, amounts aside | 33 of 1,345 | 5 of 787 |

After 6,700 words of contracts (`--after FILE`), the figures are the same, but for 38 other words in place of 33.
The five misses were hidden in part. Of the instructions, 95 kept every other word, with one number for each party. The texts are invented, model-written
and model-labelled, and were held back, though the model that wrote the instructions also [listed the verbs](names-and-nothing-else.md#a-second-tester).
They are few: under earlier rules, other sets had [87% to 93% of names hidden](masking.md).

    .venv/bin/python -m enbanc.lab.study.masking tests/gateway/masking/passages/held-out.jsonl --show    # or instructions-held-out.jsonl
