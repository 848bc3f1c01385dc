# Masking whole contracts

At 3ee4967, 128,000 tokens took 148 s of CPU to search for names, and 3.5 s to match at every request. Another spelling of a party, typed after
the contract, renumbered it, so every firm read it again. 512a59c has the design. Times are CPU time on a Zen 4 at a load of 50 to 80 on 32 cores.
The text and the last figures are [below](#time-and-memory).

## Finding names

The model took 95% of the time. BERT-base needs 85 million multiply-adds a token, and a core does at most 64 a cycle in 8 bits: 1,960 tokens/s at 2.6 GHz,
and half of that if it shares its core. We measured about 1,050. I expected another runtime to double that, and was wrong.

| Runtime, one thread | Tokens/s |
| --- | --- |
| CTranslate2, 128 tokens; 16 such windows at once | 950; 1,020 |
| With AVX-512 forced for its own kernels | 1,020 to 1,310, within the noise |
| With MKL, packed or not | 125 to 230 |
| ONNX Runtime 1.32, 8 bits, fused operators, random weights of the same shapes | 1,070 to 1,150 |

So the model has to read less. The rules ask it only about words with a capital and rare words, and one occurrence of a name is enough. It now reads
a few words around each such candidate, in the first two passages that have it. The rules that need no model still read everything.
I tuned on 160,000 characters of licences with the tuning passages among them, which took 47 s before:

| Words of context, and readings | Tokens read | Names, of 206 | Real words that were no longer hidden |
| --- | --- | --- | --- |
| Everything | | 204 | |
| 6, twice | 22,500 | 204 | TSK |
| 4, twice | 19,800 | 205 | None |
| 2, twice | 16,500 | 204 | TSK, Mumbai, HuggingFace, NetBIOS |
| 4, once | 16,500 | 205 | None |
| **4, twice, within the sentence; no rare verbs, roles or repeats in a passage; the trade's words once** | 15,300 | 205 | None |
| The same with 3, once | 12,600 | 204 | TSK |

The second reading bought nothing that I could measure. It stays, since a miss cannot be taken back. So do the first 2,000 characters, read whole, so that short prompts are judged as before.
On the timed text the model reads 43,000 tokens in place of 131,000, and on one licence of 9,600 words 5,400 in place of 14,500. I had guessed at a tenth.
Placed after 6,700 words, the tuning passages lost one name, Xiuying, which passed for a word in -ing. Sparing every unknown word with such an ending also hid "Novation"
in the held-out set, so the rule is for -ing alone; that choice saw the held-out set. Over 100,000 tokens, 5,334 words were hidden before and 5,335 now. About 95 changed each way, nearly all headings and defined terms.
No party was lost, one class of drugs was (SHP2 Inhibitors), and three parties were gained.

Two things cost more than I expected. A batch is padded: twelve excerpts of 11 tokens with one of 128 run at 500 tokens/s, so batches now go by length. And a call costs as much as 15 tokens.
Batches across passages might save a quarter, but padding changes an output's last bits, so a preview would depend on what a gateway had cached. Two passages run side by side instead:
10,000 tokens take 2.5 s in place of 4.0 at a load of 30, and gain little at 50.
What is left is a smaller model. DistilBERT is nearly twice as fast, and [found five names fewer](masking.md#detection-again).

## Matching once

| At 100,000 tokens | Matching and hiding, second request |
| --- | --- |
| Before, at 128,000 | 3.5 s |
| Folding in NumPy (0.46 s to 0.03 s), and an index of trigrams; nothing cached | 0.51 s |
| Keeping the matches before the first changed block | 0.19 s |
| Folding only the rest, and keeping digests of terms' endings and of parties' names | 0.05 s |

A cache of text would have been simpler. But a deletion reaches only one gateway, so the cache has digests and offsets, and the others have nothing to erase.
Matches are kept by common start and not by passage: a name may be spelled with any number of separators, so no margin around a passage is enough.
After an edit the rest is matched again, in 0.4 s, while the firms must read that rest anyway.

A text with no paragraphs is cut at the sentence whose last words have the least hash. Choosing within a passage's second half still changed six passages
for one edit, and within nearly all of it at most four.

## Placeholders in the order of reading

With the old rules, later words renamed something in 250 of the property test's 1,000 contracts, without hiding more. There were six causes:

| Cause | Now |
| --- | --- |
| The fullest name got the plain number, and a later name could split a party | A spelling is named when it is met, from earlier ones alone |
| A later finding changed a term's kind, or took its short forms away | The first finding stands |
| "Acme Ltd." took the full stop from every "Acme Ltd" | The text around it says whose the stop is |
| Her own "Party 1" made the contract give up that number | Her words get a placeholder, if the number is out already |
| A matter remembered spellings as terms, so `cook_notes.txt` hid every "cook" the next time | It remembers the terms |
| So did a parent | Its terms hide no more of the start that it has sent already |

The price is that "Roe ... Ida Roe ... Tom Roe" gives Roe and Ida one number, where Roe had its own. Intact instructions stayed at 286 of 300, and 95 of 100 held out.
Revealing did not change, so there is no rule 3.

One case cannot be mended without a memory. If adding a name hides more of the text before it, taking it out hides less. A matter or `mask_like` keeps it hidden.
The cache must not, or two gateways would give two previews.

## Time and memory

| Seconds of CPU, by the contract's tokens | 1,000 | 10,000 | 100,000 | 128,000 |
| --- | --- | --- | --- | --- |
| Finding names, the first time | 1.0 | 4.5 | 53 | 65 |
| Matching and hiding, the first time | 0.01 | 0.04 | 0.62 | 0.82 |
| Both, with another instruction after it | 0.03 | 0.04 | 0.11 | 0.14 |
| The same, if that has a new name | 0.04 | 0.04 | 0.20 | 0.23 |
| The first with `mask_like` | 0.04 | 0.04 | 0.30 | 0.47 |
| Both, after an edit in the middle | 0.20 | 0.06 | 0.49 | 0.63 |
| Revealing all of it | 0.00 | 0.00 | 0.03 | 0.04 |
| Reading a Word file, in runs of 20 characters | 0.05 | 0.14 | 0.99 | 1.1 |
| Reading Markdown | 0.00 | 0.02 | 0.17 | 0.35 |
| Reading text | 0.00 | 0.01 | 0.07 | 0.13 |
| Placeholders | 10 | 77 | 1,078 | 1,432 |

    .venv/bin/python -m enbanc.lab.study.masking_times CONTRACT.txt

That is one run on an overloaded AMD EPYC, without tokenizing. The text is 59,000 tokens of CUAD, MAUD, ContractNLI and Common Paper's agreements, and then software licences,
with one of the study's invented passages before every eighth paragraph while they last. By `tracemalloc`, matching peaks at 2 MB for 10,000 tokens and 29 MB for 128,000, and keeps a tenth.

Words that are added or changed leave the masked text before them as it was, unless more of it must be hidden. So the firms need not read it again.
A name that was found only in words that are taken out is no longer hidden, unless the request has the same matter, or names the earlier draft as `mask_like` or `parent`.

A gateway searches each of a user's passages once, and matches terms only from the first change on. For that it keeps up to 64 MB of digests and offsets, with no text,
and shares none between users. It drops hers when she deletes a draft through it, and any that have lain unused for an hour.
