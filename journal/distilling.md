# Distilling the drafter

## The problem

The public trigram guessed 75% of tokens, so a chain of drafts broke after four on average. Its 8.7 MB had room for far more: 20 bytes
a slot at a load of two thirds, and 6 an entry. An earlier trial of a pruned 4-gram on the blend's text reached 81.5% after 10 million
tokens and 84.3% after 40 million. We expected about 90% from eight times as much. The result, 250a134, gives 96.4% at temperature 0.8,
and [92.2% on 40 million](#how-well-it-guesses). That seemed too good, so we checked it on a cluster of 24 firms, where the
coordinators counted 95.0% of 319,680 drafts accepted at temperature 1, against 94.9% here.

**Method.** 300 continuations a temperature were written by the reference rule from held-out prompts. Those from the even-numbered documents
tuned the constants, and the others gave the manual's figures. A figure is good to about 0.1 point. Tables here are from the tuning half
unless they say otherwise. Times are from a shared 32-core EPYC with a load average of 10 to 45, and vary by half with it.

## Sampling

Through the API a token costs 24 scored rows. But at temperature 1 the blend is a mixture of mixtures, so a token can be drawn by choosing
a term at each step: the prefix or a table, a firm, a row. That takes 310 to 380 ns on one core, with 32 texts abreast so that their cache misses overlap.
Only the bundled stand-ins are sampled so, since it opens every firm's model.

## Estimating

Kneser-Ney is made for natural text, where an n-gram seen once is probably real. In sampled text a tenth of the tokens come from the cache term and another tenth
from the unigram, so most rare n-grams are noise whose distribution we already know. Of 320 million tokens, 15.7 million 4-grams were seen twice, and 0.6 million are worth storing.
So a gram keeps only its count beyond what the cache and the shorter context explain, and the rest goes to the shorter context. Each row below changes one thing.

| 320 million tokens | Temperature 0.8 | 1 |
| --- | --- | --- |
| **As built** | **96.4%** | **95.0%** |
| The cache term left in the counts (other half: 96.4% and 94.9% as built) | 93.8% | 88.7% |
| No discount, in place of 1.1 | 96.3% | 94.7% |
| No test of significance, in place of 1.3 standard deviations | 96.2% | 94.8% |
| No preference for a row's likelier tokens | 96.3% | 94.9% |
| 2 turns of fitting, in place of 6 | 96.4% | 95.0% |
| 16 turns | 96.4% | 95.0% |
| The unigram keeps at least 5% of each count, in place of 0.5% | 96.3% | 94.7% |
| The same at 20% (a prototype that gave 96.3% and 94.9% at 2%) | 96.0% | 91.6% |
| Half the room, 3.7 MB (other half) | 94.7% | 92.8% |
| A quarter, 1.9 MB (other half) | 89.8% | 87.2% |
| Twice the room, filled by lowering the price (the prototype) | 95.9% | 93.6% |

- **Taking the cache out matters most.** We first planned to weigh each token by its own prefix's cache, which needs a byte a token and a pass for every turn.
  Subtracting the average cache from every row needs only raw counts, and we never went back.
- **A wrong guess: size would be the limit.** It is the amount of text. With twice the room the drafter stored noise and got worse, so the price of an entry has a floor.
- The price is raised until the rows fit. Scaling it by the cube or the 1.5th power of the excess size overshot in a small room and left more than a third of it empty; the first power does not.

**How much text.** Each doubling from 160 million removes a fifth of the misses at first and then a seventh: 4.6%, 3.6%, 2.9%, 2.5% at temperature 0.8. We stop at 320 million because an
operator can generate that in a day or less, and the bundled drafter should be one that an operator could have.

## The format

An entry is a 16-bit token and one byte, whose fourth power is the probability. A logarithmic byte would have steps of 4% or more at the top, where an error changes
most guesses; this has 1.6%. A context is 16 bits of hash in one of 65,536 buckets, a back-off byte and a size: 5 bytes.

A row holds whole probabilities and not the shares that interpolation adds. A token's probability is then the largest that any row gives, so no rows need to be summed,
which was half of the n-gram kernel's time.

## Guessing

Rows are sorted by probability and swept 64 tokens at a time for draws below 16 times the probability. Only those, about ten, are scored. Each session's
token counts are kept between calls, so a long prompt is read once. A call costs 7 microseconds besides.

| Odds | Sweep stops at, at temperature 1 | Right at 0.8 | at 1 | Microseconds a position at 0.4, 0.8, 1 |
| --- | --- | --- | --- | --- |
| The trigram, for comparison | | 74.6% | 75.4% | 9.0, 9.5, 9.3 |
| 256 | the row's end | 96.5% | 95.2% | 7.0, 7.4, 8.4 |
| 16 | 1e-7 | 96.5% | 95.2% | 1.1, 1.6, 4.7 |
| **16** | **5e-7** | **96.4%** | **95.0%** | **1.2, 1.6, 3.6** |
| 16 | 3e-6 | 96.3% | 94.1% | 1.0, 1.2, 1.9 |
| 8 | 1e-6 | 96.4% | 94.8% | 0.9, 1.1, 2.6 |

We aimed for 2 microseconds and miss that at temperature 1, where rare tokens really do win and most of the vocabulary must be swept. A first rule, to stop when the
rest of a row held little mass, took 4.5 to 5.6 at temperature 0.8: it ignored that a lower temperature silences the tail.

**`top_p`.** Ignoring it cost nothing at temperature 0.4, 0.5 point at 0.7, and 7 points at 1. The exact nucleus of the drafter's own row needs the whole row. But the candidates are
a sample of the row with known chances, so they estimate the mass below any probability. That is done only when the leader might lie outside (a07f4d0).

| Temperature 1, `top_p` 0.9 | First guess right | Among the first two |
| --- | --- | --- |
| Ignored | 87.0% | 97.9% |
| The whole row's nucleus | 93.8% | 98.2% |
| Estimated with odds of 64, fading as the 4th power | 92.2% | 97.8% |
| **128**, 4th and 8th power (we use the 6th): 8.8 microseconds | 92.8% and 93.0% | 98.3% and 98.0% |
| 128, a sharp edge | 92.8% | 97.3% |
| 512, 8th power | 93.5% | 98.3% |

## What this does not show

The student has the same form as its teachers, so 96% says little about neural firms, where a base model gets 77 to 83%, and costs as much a step as a firm does. See [real-drafters.md](real-drafters.md).

## Swapping

A coordinator watches its folder. A signal would need a shell on each machine just as copying does, and one more step. Sending the drafter through the store would put the firms' phrases in every
backup. The folder must look the same twice, a second apart, so that a copy in progress is not loaded.

## How well it guesses

The share of tokens that the drafter's first guess gets right, for the equal blend of 24 stand-ins. Each figure is from 150 continuations
of held-out prompts with the lengths of `peak`, about 60,000 tokens. `enbanc standins --temperature T` measures the bundled one on a
smaller sample.

| Drafter | Folder | Temperature 0.4 | 0.7 | 0.8 | 1 |
| --- | --- | --- | --- | --- | --- |
| `trigram`, of the public text | 8.7 MB | 77.0% | 75.3% | 74.6% | 75.4% |
| `public`, the firms' shared base | 22.5 MB | 94.4% | 88.2% | 85.3% | 82.2% |
| Distilled from 1 million tokens | 1.0 MB | 82.3% | 75.6% | 72.8% | 70.0% |
| 10 million | 2.6 MB | 94.8% | 89.2% | 87.1% | 84.7% |
| 40 million | 5.0 MB | 97.4% | 93.9% | 92.2% | 90.3% |
| 160 million | 7.6 MB | 98.6% | 96.5% | 95.4% | 93.6% |
| **320 million: `distilled`, the bundled one** | 7.4 MB | 99.0% | 97.4% | 96.4% | 94.9% |
| 1,280 million | 7.3 MB | 99.4% | 98.4% | 97.6% | 96.3% |

With `top_p` 0.9 the bundled one gets 99.0%, 97.2% and 92.8% at temperatures 0.4, 0.7 and 1.

**Real firms will not get these figures.** The stand-ins are 4-grams, so a 4-gram can learn nearly all that they know.
[Real drafters](real-drafters.md) is the guide to networks.

### A 4-gram

Each session continues 300 tokens of a public document by 1,000 at temperature 1. The samples take 2.6 bytes a token, and the drafter at most
7.2 MB plus the tokenizer, which may have up to 65,535 tokens. Training on the default amount takes about 40 core-seconds and 3 GB.

Under the `reference` conditions, on a busy machine and with the bundled drafter, 64 sessions write 4,000 tokens a second and 400 write
10,000. So the default amount takes about 22 or 9 hours. A cluster that starts with a worse drafter is slower, so train on a little, swap, and go on with the same samples file.

### The bundled one

The stand-ins' blend can be sampled directly, by choosing a firm and walking its back-off, so the
first `enbanc up` draws 320 million tokens locally, in about 150 core-seconds, and caches the drafter. A test checks that this text has the same
distribution as the API's. Clusters of any size and weights get this one drafter, which comes from 24 equal firms.

### A network

This needs the `transformers` extra. Each session writes up to 128 tokens at temperature 0.7. It continues a public passage. With a chat
template, a third of the sessions draft a clause from an instruction instead, and a third revise a passage. The network learns to pick the same token under the
session's noise. The result is a whole model of the base's size.

One prompt in eight comes from the last eighth of the public text, and is never trained on. The command reports the share of those sessions' tokens that
the network guesses, before and after tuning.

For three briefly tuned adapters of SmolLM2-135M-Instruct, with the defaults, it reported 83.8% before and 93.7% after, on 2,066 tokens. Tuning and measuring
took 10 core-minutes of a busy machine; tuning uses up to 8 threads. Before that, those firms took about 7 minutes to write the text, on a thread each.
