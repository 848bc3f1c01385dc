# The slowest 1% at the peak

This describes the first scheduler. [planner.md](planner.md), [overlap.md](overlap.md) and [learnt-odds.md](learnt-odds.md) tell what replaced it.

Speeds are tokens/s, with one server a firm.

## The problem

The slowest 1% had 19 to 20 against a median of 23, and the goal is 22. We took the sliding bar of [price.md](price.md) to be sharing badly, and set out to replace it.

## Method

The loop of [run-ahead.md](run-ahead.md) costs more than a core-second for each second, and its 1st percentile is too noisy for gains of 2%. So we wrote a second throwaway simulation, all in Numba. It has
the trees, odds, clock, gathering, reading and links, but no messages or proofs, and it replays each firm's scores for the best 12 candidates at 61,440 positions. It joins lanes and counts sessions as `bench` does, and a full run takes 8 s.
With no fitting it gave a median of 23.4, 2.18 tokens scored for each one written and 10.3 passes a second, where real runs had about 23, 2.3 and 10. Options that were only simulated have no commit.

Its slowest 1% was 20.8, though, which was too good. We logged each real coordinator's price for one run, on a busy machine. They had settled on prices from 0.21 to 0.32, and their sessions ran at 20.4 down to 17.6.
Each had timed its own quickest answer, which depended on whose snapshot got the first pass. With those times 12 ms apart the simulation gave 19.4, as the real cluster did.
**So the largest loss was not in the sharing at all.** Servers now report that time (611a811). Pooling prices and aims through the workers repaired it just as well in the simulation, and added nothing once the times agreed.

## What was kept

Means of 32 simulated runs, on seeds that we had not tuned on. They are good to about 0.05.

| Step | Slowest 1% | Median |
| --- | --- | --- |
| Before | 19.5 | 23.6 |
| Coordinators agree on the fixed time (611a811) | 20.7 | 23.4 |
| A safe guess is weighed again (cd75f81) | 21.4 | 23.9 |
| Pace by a forecast of the end, and cheaper nodes (10c50d0) | 22.0 | 24.5 |
| The first pass after a stall reads nothing (1327b61) | 22.2 | 24.7 |

- **Safe guesses.** To save time, a node whose leader had a chance of 98.5% was left alone until its verdict. But a stall holds up the verdict. The other firms had often refuted the guess long before, and we went on building on it.
  Now it is weighed again when the missing weight has halved. Weighing it like any other node gained no more.
- **Pace.** The old rule kept a margin of twice the mean tree's depth, and its haste rose without bound as time ran out. The new one is linear in the seconds that a session is late, with a margin that is mostly a time. It also expects a slow spell to pass,
  which favours short sessions in a rush. Cheaper nodes alone added 0.1 to the old rule and 0.2 to the new. A flat discount of 15% cost `all-hands` 3%, so the price uses a power of the load.
- **Coasting.** Real outputs of 4,096 tokens took 37 ms a token until their last few hundred, and then up to 44. We put that down to sessions spending their time in hand at the end, and now spread it over at least a quarter of the output. That cost nothing in the simulation.

On the real cluster, in turn on a 32-vCPU machine that ran nothing else, with `bench peak --warm-up 12 --window 60 --limit 25 --compare 3` and fresh seeds:

| Commit | Slowest 1% | Median | First token p99, s | Longest pause p99, s | Bytes a token |
| --- | --- | --- | --- | --- | --- |
| 8b69bf2, which has the agreed time | 19.5, 20.4, 20.3 | 23.2, 23.3, 23.0 | 1.15 to 1.28 | 1.12 to 1.31 | 1,840 |
| 10c50d0 | 21.4, 20.9, 21.8 | 24.1, 24.0, 24.6 | 1.15 to 1.17 | 1.14 to 1.31 | 1,970 |

The other cases were only simulated here, with 4 to 32 runs each. The slowest 1%, with the agreed time, before and after the next two steps:

| `all-hands` | `position_us` 60 | `short-clauses` | `long-precedents` | `bursts` | Stalls by time | 40 lanes |
| --- | --- | --- | --- | --- | --- | --- |
| 6.6 to 7.0 | 7.7 to 8.2 | 7.8 to 8.3 | 8.4 to 8.7 | 17.6 to 18.3 | 16.5 to 17.6 | 32 to 36 |

## What did not help

Simulated, against 22.0.

| Option | Slowest 1% | Remark |
| --- | --- | --- |
| Value nodes behind the front more, so that a short session keeps rivals growing through a stall | 22.0 | It looked like 0.2 on two seeds. Four times as strong, it lost 1.6. |
| Far firms skip the unlikely nodes, so that near ones can score wider trees | 22.1 | Not worth a change of protocol. |
| Each firm reads prompts in every third round only | 22.0 | First token p99 1.9 s. |
| Steeper haste, or a larger margin | 21.9, 21.7 | The slowest 0.1% gains 0.5 and the slowest 5% loses. |
| Quorum from 48% to 62%, pruning from 0.1 to 0.35 of the bar, flatter odds, the aim's quantile from 0.25 to 0.6 | 21.85 to 22.0 | |

An evolution strategy over 21 constants, with about 500 runs, found nothing clear of the noise.

Drafting from 80% of the quorum in place of half, with cheaper nodes and a lower limit on haste, gained 0.25 in the simulation (c584db7). Real runs of 45 s did not show it: 22.0, 21.0 and 20.5, against 20.8, 21.6 and 21.8 for 1327b61. We left it out.

## What remains

The slowest sessions are short ones that meet several wrong guesses while three or four firms are late, and then wait for one more at the end. Their bars are by then near 0.02, and a tree grows only logarithmically.
The slowest 1% is now 89% of the median, and steeper sharing lowers both. With free prompts the simulated median would be 13% higher, and with a free first pass after each stall 3%.

In `all-hands` and with `position_us` 60 the slowest are still the short sessions of the first seconds, and the medians of 8.3 and 10.0 leave no room for goals of 8 and 10. Reading less in each pass added 0.3 with `position_us` 60,
but took the first token's p99 from 15 s to 22, and it lost 0.3 in `all-hands`.
