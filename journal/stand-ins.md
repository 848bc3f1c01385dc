# The stand-in models

Every speed figure rests on these models. If the firms agree, short lists and guesses from part of the roster look
better than they would with real fine-tunes. If the text loops, the drafter is always right. We required
a total variation (TV) of at least 0.15 between a firm and the blend. A prototype had measured 0.17 with 75.6% of first
draft tokens accepted. Its recipe was known, but not its smoothing. The result is 392f9a2.

## Smoothing: the textbook choice failed the requirement

I expected modified Kneser-Ney (KN) everywhere to land near the prototype's figures. It gave a TV of 0.05 to 0.135,
depending on what the firm's own rows back off to. Its heavy discounts and continuation counts hand most of a small
firm's mass back to the shared base, so the firms come out alike.

All rows below are 24 firms with a unigram cache of weight 0.1, from a throwaway script. Perplexity is the blend's, at
3,000 random positions of held-out text. TV and acceptance (shared Gumbel noise, temperature 1) are at 2,400 positions of
the blend's own sampled text, or 1,600 in the rows marked *. Acceptance is good to about a point.

| Public base | Firm's own rows | They back off to | Perplexity | TV | Accepted |
| --- | --- | --- | --- | --- | --- |
| modified KN | modified KN | the public model, order by order * | 30.1 | 0.049 | 82.8% |
| modified KN | modified KN | the public bigram * | 30.2 | 0.107 | 76.1% |
| modified KN | modified KN | the public 4-gram | 28.8 | 0.102 | 79.0% |
| modified KN | modified KN | their own unigram | 31.9 | 0.135 | 73.0% |
| modified KN | KN, discount 0.75 | the public 4-gram | 28.6 | 0.124 | 78.3% |
| modified KN | KN, discount 0.75 | their own unigram | 30.8 | 0.153 | 74.6% |
| modified KN | absolute discount 0.75 | the public 4-gram | 29.4 | 0.160 | 77.6% |
| modified KN | absolute discount 0.75 | their own unigram | 30.6 | 0.180 | 74.0% |
| **modified KN** | **Witten-Bell** | **the public 4-gram** | **28.5** | **0.173** | **76.4%** |
| modified KN | Witten-Bell | their own unigram | 29.6 | 0.190 | 74.6% |
| absolute discount 0.75 | absolute discount 0.75 | the public 4-gram | 32.4 | 0.159 | 81.3% |
| Witten-Bell | Witten-Bell | the public 4-gram | 30.8 | 0.175 | 78.7% |

The chosen row has the lowest perplexity for the blend, and it meets the floor on TV. It is not the best for a single
firm: modified KN over the public 4-gram gives a firm 34.5 against 37.1. Sharper firms are each worse and together
better. A weaker public base raises acceptance (the last two rows), which is a reason not to use one.

The perplexities come from the same held-out documents that supply the prompts. They chose one row of this table and one
cache weight, and trained nothing.

## The cache

A weight of 0.1 had the lowest firm perplexity of 0.05, 0.1, 0.15, 0.2 and 0.25 with modified KN rows, and was level
with 0.15 for the chosen ones. It took the blend from 34.4 to 28.5. The ramp `n / (n + 20)` is not tuned. It stops a
five-word prompt from getting a tenth of all mass.

A bigram cache on top is a much better language model: 28.8 fell to 20.7 in the modified KN row. I left it out. The
drafter has the same cache, so at a weight of 0.2 it raised acceptance from 77.7% to 79.8% and lowered TV from 0.103 to
0.091. That is the flattery to avoid. The cost of leaving it out: the cache sees which tokens a prefix has and not their
order, so swapping two tokens far back changes no score.

## Near-copies

Linking two licences when half of the shorter one's 8-token runs are in the other gives 1,044 clusters. One has 1,036 of
the 2,722 documents, and the next has 69. The large one can never fit in 4%, so prompts lean towards one-off agreements.
The prototype's split by document might have flattered acceptance. With whole clusters held out, `enbanc standins`
(26c275a) gives 75.8% at temperature 1, against the prototype's 75.6%. Two caveats: the smoothing may differ, and
acceptance is measured on sampled text, which soon forgets its prompt.

With 3 firms TV is only 0.094: each firm is a third of the blend, and has eight times the text. Tests use 3 firms;
benchmarks must not.

## The kernel

At first a position was one dense float32 row: scale the unigram, add up to six sparse rows found by hashing, then add one
constant for each token of the prefix. It keeps no state, so no cache can be stale. On one core of a shared AMD EPYC, at
700 tokens of held-out text (best of six runs of 20,000 positions):

| Step | Microseconds |
| --- | --- |
| Scale 32,000 entries | 1.4 |
| Six look-ups | 0.6 |
| Add their rows (631 entries on average) | 0.8 |
| Scan the prefix | 0.3 |
| All | 3.4 |

I had aimed for 2 to 3. A prefix of 16,000 tokens takes about 9. Counting a session's trunk once for all its positions
would shorten long scans, but at the usual lengths the scan is a tenth of the row, and choosing the list from the row
took another 9. So the kernel stayed simple, until [the dense row itself went](kernels.md).

A cold build of 24 firms took 6.4 s and 8.5 s in two runs on that machine. Tokenizing took 6.2 s on one thread and
1.1 s on eight.

## The recipe

### Sources

| What | From | Licence |
| --- | --- | --- |
| Tokenizer | Mistral 7B's SentencePiece model, by Mistral AI: `tokenizer.model.v1` in `mistral-common` 1.13.1 | Apache-2.0 |
| Text | The ScanCode LicenseDB, by nexB Inc. and others: `licensedcode-data` 33.0.0. We join its hard-wrapped lines | CC BY 4.0 |

Both come with the `standins` extra, and only building needs them. `<unk>` and `<s>` are never written, and no text
encodes to a control token. The tokenizer reads U+2581 (▁) as a space; all other text round-trips.

### Who gets which text

The 2,722 licences that have a text hold 4.09 million tokens.

| Part | Tokens | Documents | Chosen by | Used for |
| --- | --- | --- | --- | --- |
| Held out | 4% | 96 | Whole clusters of near-copies | Prompts |
| Public | 30% | 783 | A hash of the document's name | The firms' shared base, and prompts for distilling |
| Private | 66% | 1,843 | The `owner` field: the largest owner left goes to the firm that has least | Each firm's house style |

Two documents are near-copies if half of the shorter one's runs of 8 tokens occur in the other, judged on one run in
eight. A cluster is whatever a chain of near-copies connects.

### The models

firm = (1 - c) * (public + adapted) / 2 + c * cache

| Term | Is |
| --- | --- |
| `public` | An interpolated modified Kneser-Ney 4-gram of the public text |
| `adapted` | Witten-Bell 4-, 3- and 2-grams of the firm's own text, which back off to all of `public` |
| `cache` | The frequency of each token among the `n` tokens of the prefix, so a stale prefix changes the scores |
| `c` | `n / (10 * (n + 20))`: a tenth, and less for a short prefix |

The context length is 131,072 tokens. Training counts in integers, and training and scoring use only IEEE `+ - * /` in a
fixed order, so the files and the scores do not depend on the machine. A test pins both.

Three drafters come with them, each with the same cache term: one distilled from their blend, which is the default; `public`;
and `trigram`, a 3-gram of the public text.

### How hard they are to draft for

`enbanc standins` continues the first 300 tokens of 40 held-out documents by 300 tokens, drawn from the full, equal
blend, and measures at each token, with the distilled drafter. The defaults are 24 firms and temperature 0.8.

| Options | Total variation, firm to blend | First draft token accepted | Repeated 8-grams |
| --- | --- | --- | --- |
| | 0.170 | 96.7% | 0.4% |
| `--temperature 1` | 0.174 | 95.0% | 0.0% |
| `--tokens 2700 --prompts 10` | 0.173 | 96.6% | 1.3% |
| `--firms 96` | 0.185 | 91.1% | 0.2% |
| `--firms 3` | 0.094 | 88.6% | 0.2% |
| `--temperature 0` | 0.208 | 99.9% | 93.3% |

Do not benchmark the last two cases: three firms agree too well, and greedy text loops.
