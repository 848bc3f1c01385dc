# top_p, and long prompts, in the firms' kernels

## The problem

A position with `top_p` 0.9 took 160 microseconds in a stand-in firm, against 7 without, because the nucleus was found by 20 passes over the whole row. And every position
added up its whole prefix, which doubled its cost at 8,000 tokens. Neither fix may change a bit of any list.

**Method.** Passes of 150 sessions from held-out prompts (about 550 tokens, with more public text in front where stated), `k` 32 and reach 15, with fresh noise each time. The old and new kernels
ran in turn in one process, on a busy machine, and every entry and cut-off was compared. Timing them in separate processes varied by 60% and showed nothing.

| Microseconds a position | 34a7c3e | e0d63da | 8790cca |
| --- | --- | --- | --- |
| Chains of 8, temperature 0.8 | 7.1 | 7.8 | 7.5 |
| with 2,000 more tokens of prompt | 9.1 | 8.5 | 8.2 |
| with 8,000 more | 14.7 | 9.7 | 9.4 |
| with 8,000 more, and one position a session | 15.8 | 16.7 | 16.3 |
| `top_p` 0.9 | 160 | 8.9 | 8.1 |
| at temperature 1 | 161 | 13.0 | 11.3 |
| at 0.8, with 8,000 more | 165 | 15.7 | 14.0 |
| Any model's whole row, without and with `top_p` 0.9 (separate runs) | 31 and 169 | 32 and 38 | |

The last cut of the prefix's odds, from 1,024 to 512, took 0.1 to 0.3 more off the rows without `top_p`. That left short prompts about 3% slower than they had been, until [the second attempt](#the-second-attempt).

## The nucleus

Tokens are collected in bands, each an eighth of the last, until they have the mass, and only the last band is searched. The list is then chosen among the nucleus alone, which saves the
sweep of the noise. An n-gram firm also needs the total mass of the tokens that nothing names, rounded one by one. Its unigram has few distinct values, so that is a short sum.

Temperature 1 costs more only because its text has more unseen contexts, whose nucleus holds thousands of tokens. `top_p` 0.99 always does, and takes about 50.

## The prefix

A trunk is counted once a pass. The rule adds the cache's share once for each occurrence, in float32, so a product gives other bits. But only the 16-bit code is sent, and `n` additions stray by at most `n / 2` ulps.
So the product is used unless it ends that near another code. Tokens of the trunk are left out unless their draw is lucky.

Counts are not kept between passes. That would need the trunk to be compared with a copy, which is the same order of work, or else a cache that could go stale.

## What gained nothing

| Tried | Before | After |
| --- | --- | --- |
| Prefetching the next positions' slots and rows | 7.0 to 10.4 | 6.9 to 10.6 |
| The sweep for lucky tokens in explicit vector instructions | 7.0 | 6.9 |
| Finding the columns to score by vector masks | 7.5 | 7.6 |
| Odds of 40 for the unigram, in place of 64 | 6.9 | 6.9 |

That sweep is a third of a position's time: two multiplications for each of 32,000 tokens, which rule 1 fixes. It is bound by arithmetic: with its loads taken out it was only 15% faster. We judged the rest not worth building.

## The second attempt

That was wrong. With the distilled drafter the nodes came as chains of 15 to 60, so almost none shared a position's lucky tokens, and 24 workers at once took about 12 microseconds a node and overran
their injected 10. So b884207 stopped weighing tokens that cannot matter:

- A guess is made at the least score that could affect the list, and divided between the terms of the sum. Only tokens that reach their part in some term are named, and rows are then read for those alone.
  If the guess proves too high, the search is repeated with the true figure, which always suffices. The guess follows the recent positions, for each temperature.
- Rare tokens need so small a draw that there are fewer such draws than tokens, so the hash is run backwards from the draws. At temperature 0.8 that needs about 18,000 hashes in place of 32,000.
  Knowing the true least score beforehand would make it 10,000 to 13,000, but needs a second weighing, which costs about as much.
- Counts follow the branch from one node to the next, and a pass's slots are looked up ahead with prefetching.

Six firms took turns in one process, with 600 nodes a call in chains of 32 from a depth of 44. The machine's load changed between rows, so compare only along a row.

| Microseconds a position | 34a7c3e | 8790cca and the odds of 512 | b884207 |
| --- | --- | --- | --- |
| Temperature 0.8, two runs | 8.5 and 7.1 | 9.2 and 7.5 | 6.0 and 5.8 |
| 0.4 | 10.9 | 11.4 | 5.3 |
| 0.7 | 11.2 | 11.6 | 6.5 |
| 1 | 8.3 | 8.7 | 7.2 |
| 2 | 7.1 | 7.5 | 7.8 |
| 0.8, with 8,000 more tokens of prompt | 17.1 | 10.5 | 7.1 |
| The same with one position a session | 21.3 | 21.0 | 22.9 |
| 0.8, `top_p` 0.9 | | 13.6 | 11.8 |

| Step, at temperature 0.8 | Before | After |
| --- | --- | --- |
| Filtering, inversion and incremental counts together, on a busy core | 9.9 | 7.7 |
| Ordering a few entries by counting, and vector masks in the choice | 6.3 | 6.1 |
| Prefetching the next position's rows (6 times as far ahead gained nothing) | 6.8 | 6.6 |
| 64 lanes in place of 32 | 6.6 | 6.3 |
| Inlining, since a call passes seven words for each array | 6.6 | 6.0 |
| Tiers of the unigram that double, in place of growing 1.4 times | 5.3 | 5.3 |

We aimed for 5 microseconds with every core busy, and reached about 7.6, from 10.
