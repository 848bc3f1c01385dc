# A second drafter that checks the first

Speeds are tokens/s on `peak` in `enbanc simulate`: 400 lanes, six coordinators, and 8 firms of four servers at 60 µs a token, with round trips of 11 to 39 ms and
`--warm-up 15 --window 20 --limit 10`, on top of c9934b6. The mean is that of the account. All runs replay one recording, which has both drafters' scores.

## The problem

With large models, a server spends 13.3 ms of each token's 40.5 on passes' fixed time, and 7.8 on drafts that lose. Better guesses shrink both.
`public` guesses 85% where `trigram` guesses 74%. But at a large firm's 20 ms a pass and 60 µs a token it has about three passes in a round, and a pass deepens a tree by one token.
A model of the cluster forecast 8 to 12% from letting it check the small drafter's guesses.

## The design

| Question | Choice | Why not otherwise |
| --- | --- | --- |
| What does it check? | The first drafter's own tree. The coordinator forwards each one's guesses to the other, and both run the same core. | The coordinator's tree gets a node only as it goes to the firms, so a check of that would come too late. |
| How are two lists weighed? | As a mixture, in whichever of four proportions has named the most of the last thousand verdicts. Checked nodes have their own tables of odds. | If its list replaced the first, garbage would destroy good guesses. A fifth row of scores would slow every firm's answer, also with no second drafter. |
| Which prefixes? | The first drafter's rule of worth per second, with bars twice as high. | |
| Which sessions? | Those that it can read in 0.5 s. That limit was not tuned. | Reading lengthens every other session's passes, and 128,000 tokens would take it 7.7 s. |

Those alternatives were judged and not built.

## Results

| Second drafter | Seed | Mean | Median | Slowest 1% | ms a token: fixed time, losing drafts |
| --- | --- | --- | --- | --- | --- |
| None | 1 | 24.62 | 23.83 | 20.39 | 13.4, 8.0 |
| None | 2 | 25.03 | 23.74 | 20.86 | 13.1, 7.8 |
| None | 3 | 24.52 | 23.42 | 20.20 | 13.3, 7.6 |
| `public`, 20 ms and 60 µs | 1 | 28.47 | 27.70 | 23.71 | 10.4, 6.0 |
| The same | 2 | 29.19 | 27.42 | 23.88 | 10.2, 6.3 |
| The same | 3 | 28.17 | 27.25 | 23.32 | 10.5, 6.3 |
| With the first drafter's bars | 1 | 28.32 | 27.64 | 23.40 | 10.4, 6.3 |
| Garbage: its scores shuffled | 1 | 24.33 | 23.82 | 20.29 | 13.5, 8.1 |
| None, with a free first drafter in line | 1 | 24.91 | 24.04 | 20.25 | 13.0, 7.8 |
| `public`, with that | 1 | 26.67 | 25.99 | 22.30 | 11.2, 7.1 |
| None, with 12 lanes | 1 | 57.05 | 57.32 | 42.09 | 9.0, 3.7 |
| `public`, with 12 lanes | 1 | 66.50 | 67.60 | 50.74 | 8.1, 2.5 |

So the mean gains 16%, and the slowest 1% 15%. It scores 3.2 prefixes for each token written, and has a say in 99% of the tokens. A coordinator's simulated load rises from 0.18 of a core to 0.23, also for garbage, which had a say in 0% of them.
Garbage may cost 1% through that load; one seed cannot tell. The simulator charges a fixed time for a batch, while growing the trees really took 1.64 ms a batch against 0.92.

The mixture was meant only as a guard, but it also guesses a little better than either drafter. Of a thousand verdicts, weights of 0, 0.5, 0.75 and 1 named 716, 834, 873 and 862 on seed 1, and 732, 843, 872 and 864 on seed 2.
Garbage gave 718, 326, 103 and 67.

## What went wrong

At first only lists that came before the firms' last answer were judged. In a test with one session and idle firms, none did, probably because trees were so wide that each round ended
outside everything that had been prepared. Late lists now count too while it has no weight.

From that test we guessed that it would add little with idle firms, and nothing to a drafter in line, which has no tree to show it. Both guesses were wrong: it gave 17% and 7%.

## On the cluster

At 249c51a, with 24 firms and in turn, the slowest 1% went from 20.14, 20.35 and 20.11 to 21.85, 22.46 and 22.06, and the total from about 9,250 to 10,270 tokens/s.
So it gains 10%, where the simulator had 15. The stand-ins' second drafters take one more core.
