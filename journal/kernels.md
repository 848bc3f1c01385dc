# The real CPU in a round

## The problem

Passes are paced by injected time, but the work behind them is real. With 48 or 96 servers on one machine it filled the processors, and every firm waits while a coordinator drafts.
We timed the parts inside a running `peak` (ce0acd1), and recorded one worker's passes (61,507 positions) and one coordinator's calls (260 rounds) to replay. Other jobs loaded the machine throughout,
so replays are good to about 15% and the real runs say nothing about tokens a second.

| In the running cluster | ce0acd1 | e94cc63, with lean kernels above the proof |
| --- | --- | --- |
| A worker, microseconds a position | 17 to 21 | 13 to 14 |
| of which choosing the list | 12 to 15 | 9 to 10 |
| A coordinator's drafter, ms a round | 4.9 to 6.1 | 4.4 to 6.8 |
| Weighing the trees | 3.5 to 3.9 | 2.1 to 3.1 |
| Proofs | 1.7 to 2.1 | 1.1 to 1.2 |
| Taking in 23 answers | 5.9 to 6.7 | 5.8 to 7.3 |

The machine's load average was 7 after the first run and 25 after the second. A coordinator's steps replayed 2.5 to 3 times as fast as they ran, which we put down to caches that go cold between answers.

## Choosing a list

**A wrong guess:** we expected siblings to repeat the noise sweep many times in a pass. Only 14% of a pass's nodes share a position with another. Across passes it is 54%.
And the sweep was only 3.5 of a replayed position's 9.4 microseconds. Looking up and writing out the row took 3.2, and picking from the sweep 2.6. So sharing the sweep alone could not give much, and the dense row had to go too.

A token that no n-gram row and no prefix names has a fixed multiple of its unigram. About 64 tokens draw noise good enough to matter on that alone, and which they are depends only on the position's key, so each thread
remembers them. The list is chosen among those and the named ones, 840 tokens on average. One bound covers all the rest, and where it is too high (0.16% of positions) the whole row is swept as before.

| Microseconds a position, replayed | Commit | Firm | Drafter |
| --- | --- | --- | --- |
| Dense row | ce0acd1 | 9.1 | 8.0 |
| **Named and lucky tokens** | 0bf8517 | **5.7** | **5.1 to 5.6** |
| The same, hashing the token's number in place of a running sum (the index vectorises as 64 bits) | | 6.9 | 7.2 |
| Four runs each, side by side on a busier machine: dense | ce0acd1 | 9.8 to 12.4 | 8.6 to 8.7 |
| named and lucky | 0bf8517 | 6.1 to 8.4 | 6.0 to 7.1 |
| and with aligned arrays | afffdca | 6.2 to 7.0 | 5.6 to 6.8 |

We had hoped for twice the speed and got 1.6 times. What is left is 1.5 for luck, 2.8 for adding 1,400 amounts one at a time, and 1.5 for the choice. Five other ways to add up the prefix were tried on their own: four were slower than our 0.84
microseconds, and a bare addition that names nothing took 0.63.

Naming makes a long prefix dearer, so beyond some 6,000 tokens the dense row was faster:

| Prefix | 100 | 700 | 2,000 | 4,000 | 12,000 |
| --- | --- | --- | --- | --- | --- |
| Dense | 8.8 | 8.6 | 9.6 | 10.4 | 12.5 |
| Named and lucky | 5.6 | 6.2 | 7.2 | 9.0 | 15.7 |

Comparing old and new found a small fault in the old search. Every entry was the same, but 7 of the 61,507 cut-offs were lower than the rule says, because a second-best score far below the best had been missed. They were still true bounds.

## Proofs

| ms a round, replayed side by side | Commit | Proofs | Weighing |
| --- | --- | --- | --- |
| Before | 3f22099 | 0.88 to 0.95 | 1.5 to 1.6 |
| Upper bounds only for rivals near the leader, and unsigned indexes in the tally | e94cc63 | 0.56 to 0.59 | 1.3 |
| **And no reference counts in the kernels that call them** | e9336f1 for proofs | **0.33 to 0.57** | **0.7 to 1.2** |

Numba counts a reference to each array in a tuple, and the kernels called for every node take about thirty arrays. The proof made two small arrays, which kept all its callers from being lean.

## What is left

A worker's pass also costs about 7 ms outside the model, whatever its size: 2.4 to plan it, 1.6 to take in six batches, and the rest in the event loop. Packing its answers takes 1.5 more. With 96 firms on one machine the workers still used 15 cores.
