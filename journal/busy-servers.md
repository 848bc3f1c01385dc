# Planning for busy servers and weak drafters

Speeds are simulated, in tokens/s: the slowest 1%, and then the median where there are two. Firms take 60 µs a token. One seed is good to about 0.4.

## The problem

Every floor for large models was missed, and some fifteen changes of constants had gained nothing. So we stopped turning constants, and listed the slowest sessions and traced their needs and bars.

Two small set-ups made that quick. *One group* is 24 firms with one server, one coordinator and 100 lanes, for what happens in a steady state. *The ramp* is 6 firms and 400 lanes for the first half minute, reporting the
session that would be the slowest 1% of a full run. With one or two servers, and on `workday`, nearly all of that 1% had begun in the first ten seconds.

## Copies doubled the rush (358567d)

One server with 200 lanes had first tokens within 1.1 s, and two with 400 within 4.5 s. We first blamed the shared clock. The trace showed both servers holding the *same* 150 sessions.
A firm copied its sessions while their text was under 3.2 s of reading, which is always so at the start of a rush. So each prompt was read twice just when reading was scarcest.

The limit is now also 0.35 of the sessions' mean age, which says how fast text arrives with no new measurement. Beside the change of aim below:

| The ramp | Copies by size alone | None in a rush |
| --- | --- | --- |
| `peak`, two servers | 13.5, 13.1 | 15.1, 14.7 |
| `workday`, four servers, trigram | 8.5 | 11.5 |

The second column switched copies off. The rule that we kept, with the bar below, gave 15.0 and 15.4 in the first row. A rule that made copies only while there was no backlog was rejected on paper:
reading is served before drafts, so a backlog shows only once it takes half of the time.

## The aim fell with the speed (2ac4d79)

In the rush a session of 100 tokens and one of 900 had the same need. All were forecast at the speed of the moment, 4 tokens/s, so all were on time. But the long one can make the time up afterwards.

Telling the planner the answer, an aim of 9, showed what was to be had. The forecast now counts the prompts that were read as progress, at half a written token each, and asks what the speed will be when the reading is back to what
the open sessions' prompts and lengths imply. The prior chance of stopping in a band of lengths had also made every session of a fresh coordinator look short.

| The ramp, one server | Slowest 1% |
| --- | --- |
| Before; and with five times the old factor for queued prompts | 7.8; 7.8 |
| A tenth or a twentieth of the prior | 7.9 |
| And an aim of 9, given | 8.7 |
| The prior, and the forecast | 8.5 |
| And the aim raised by the slowdown to the power 0.3 | 8.6 |
| And the bar below | 8.8 |

With two servers that last power mattered more: about 12.2 without it, and 13.2 with it. A power of 0.5 gave 12.8, 13.4 and 14.0.

## The needy asked for too much (f3a38c0)

A bar of `price ** need ** 0.57` was tuned for a drafter that guesses 96%, whose trees are chains. With the trigram a tree is a bush: a bar of 0.2 gives 3.6 tokens for 6.5 nodes, and 0.04 gives 5.3 for 27.
The needy were asking for dozens of nodes at the very server that they were waiting for.

| One group, two seeds | Depth for all | `price / need ** 0.8` above 1 | That for all, at most 0.9 |
| --- | --- | --- | --- |
| Trigram | 19.4, 22.5; 19.5, 22.2 | **21.1, 23.1; 20.3, 22.6** | 21.1, 23.1; 20.6, 22.5 |
| Distilled, at a sixth of the reference cluster | 37.7, 46.1; 37.5, 44.2 | **37.0, 47.3; 37.0, 44.4** | 35.0, 44.8; 37.2, 42.6 |

So the textbook rule that [the planner](planner.md) rejected was right for the needy, and wrong only for those with time in hand. For them a power of 0.35 in place of 0.57 gave `public` 0.5 more,
and took 0.2 from both ramps. We took 0.45, which was not run by itself.

## What did not help

| Idea | Result |
| --- | --- |
| A price and a mean need for each group of a coordinator's servers (bbdb68a) | `workday`: 12.6 against 12.5 with one coordinator, and 10.6 against 11.4 with six. The oscillation that it was for had gone with the new bar. |
| Not waiting for servers that are already late | Medians of 27.0 and 26.1, against 27.7 and 26.5 |
| Growing a tree only in every second batch, once its answers are in | 26.5 and 25.5 |
| A price from the latency of the last two seconds | 27.1 and 26.4 |
| No doubled reading in a rush | Two servers gained 1.4, but only until the aim was mended. One server lost 0.8. |

Acting early on half of the firms is worth more than we thought: all three ways of being more careful lost.

## What is left is stalls

| One group, `public`, median | No stalls | Stalls |
| --- | --- | --- |
| Two batches in flight | 36.8 | 27 |
| One | 30.3 | 26.7 |

Servers that are nine tenths busy stay behind long after a stall, so we estimate that three or four firms are missing from a typical guess. One missing firm changes 0.9% of the tokens, and four change 2.8%.
One batch in flight has half the passes and time to catch up, and ends at the same speed; but two coordinators then fall out of step, and it gives 23.2. We found no way to have both.

## Turning all the constants at once (085d57b)

One constant at a time had shown nothing, because a seed's noise is as large as any one gain. So we moved sixteen together, each up or down at random, ran every draw beside its opposite on the same seed,
and fitted a plane to the differences. That was 39 pairs each on `thin-link` at a sixth of its size and on one group of large servers. The measure was the mean of the slowest 4% of sessions, good to 0.05.

A trace of a real coordinator came first. A batch took it 13.6 ms and an answer 0.54 ms, against the simulator's 5.5 and 0.34, so these runs used the real costs. They explain under half of the simulator's lead of 12%.

| Raising | By | `thin-link` | Large servers | We chose |
| --- | --- | --- | --- | --- |
| `patience` | 65% | -0.43 | -0.44 | 0.018, from 0.03 |
| `spacing` | 28% | +0.23 | +0.07 | 0.36, from 0.3 |
| `margin_s` | 42% | +0.12 | +0.21 | 1.6, from 1.25 |
| `most_early` | 42% | +0.16 | +0.05 | 0.6, from 0.5 |
| `pause_s` | 49% | -0.14 | -0.04 | 0.26, from 0.3 |
| `favour` | 28% | +0.02 | +0.11 | 0.88, from 0.8 |
| `aim` | 6% | +0.22 | +0.19 | Unchanged: with a lower `most_late` it took 0.4 from the one-server ramp |
| `first_token_s` | 49% | +0.11 | +0.17 | Unchanged: with a lower `catch_up` it added about 0.1 s to the first token's p99 |

The other eight moved it by 0.14 or less. Following the whole slope gained 0.5 and 0.6 in the slowest 1% over five seeds, and twice as far gained less. The patience had been tuned for a drafter that guesses 96%, whose long chains are dearer to lose.

| Also tried | Result |
| --- | --- |
| Settling a batch at 29, 38 or 62% of the firms, in place of half | 21.1, 20.8 and 20.6, against 20.9 on `thin-link` |
| Three batches in flight | 19.9 |
| A free drafter in a process of its own | 18.0 |
| Spreading each prompt over several passes, so that no pass is long | A mean 1 to 2% higher, but the first token's p99 rose by 0.12 to 0.16 s. Spread further, 3.5% and 0.35 s. |

What remains below the median on `thin-link` is nearly all sessions of 100 to 150 tokens. They last under five seconds, of which one stall at the end can take a sixth.

## Measured

On one machine at f3a38c0, one run each, `large-models` gave 17.1 (it had given 15.1), its `workday` 10.6 (7.5 on separate machines), and `old-accelerator` 8.7, 14.5 and 18.5 with one, two and four servers.
The simulator had said 8.8, 15.2 and 20.8. The four-server runs lose most: their slowest 1% is four fifths of the median, against nine tenths for one group alone. Placing by load alone did not mend that. [False alarms](homes.md#a-stall-or-a-freeze) cost a tenth with two simulated servers, but with four, switching them off gave only 21.4 against 21.2.
On a real cluster of four, the tokens read for each one written fell from 1.33 to 1.14 with that fix, in one run each. So they are at most part of the cause.

With that mended and the constants above, 857e555 gave 20.9, 21.1 and 20.9 with four servers, and 17.7, 17.4 and 17.0 under `large-models`. Those runs also have [cheaper answers](answer-path.md), and we did not separate the three.

One case got worse. In `bench rush` with four firms the slowest 1% is 22.8, against 26.4 at 5b9b6e0, in five seeds at 1ed2c8c. That rush is of open arrivals with unknown lengths, which we never simulated here.
We suspect the higher aim or the smaller prior, and have not separated them from the other changes since 5b9b6e0.
Simulated, each of those two is worth about 1 token/s there, but the simulator does not show the loss. [Later runs](fair-shares.md#the-rush-again) are nearly level.
With 24 firms, side by side on a busy machine at about 730afbe, the rush gave 23.6 and 22.0 against 24.8 and 19.9, and first tokens within 1.28 and 1.39 s against 1.21 and 1.27. [Later runs](fair-shares.md#the-rush-again) point to the number of passes.
