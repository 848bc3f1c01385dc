# Running ahead, and the shape of drafts

This describes the first scheduler. [planner.md](planner.md), [overlap.md](overlap.md) and [learnt-odds.md](learnt-odds.md) tell what replaced it.

## The problem

`exact` cut the bytes from 8,000 to 2,000 a token and hardly moved the headline: in lockstep with 5-token drafts the slowest 1% had 8.0 tokens/s
(27c2f11; one 40 s window on a shared machine). A round takes about 100 ms when nothing stalls, but one round in five waits 200 to 800 ms for some firm.

## How we compared designs

A full run needs most of a 32-core machine and its 1st percentile is noisy. So we put the real `Engine` and 24 real `Scorer`s in a throwaway
discrete-event loop, with the reference conditions, the `peak` lengths, and lists replayed from 61,440 positions of the stand-ins. It charges the coordinator
5 microseconds for each drafted position and 0.7 ms a step, and nothing else. Each figure marked *simulated* is one run of 25 to 80 s, and its 1st percentile is good to
about 0.7 tokens/s. [scaling.md](scaling.md) tells how far the real system fell short of it at first.

## One rule in place of four features

We had planned run-ahead, roll-back, branching on a narrow margin and draft sizing as four mechanisms. They are one: give every node a probability
and score the likeliest. Mirroring the tree on the workers then gives catch-up for free, because a dropped node is never scored.

The chances are a curve fitted by maximum likelihood to 30,720 positions. A rival with a share r of the leader's score has odds
`r / (1 + (1 - r) * A)^3`, where `A = 1 + 3.7 * (heard / missing)^0.75`. (The fitted power was 2.7.) That one curve came within 0.008 nats of a separate fit
for each number of firms, and the drafter fits it as "nothing heard". [odds.md](odds.md) tells how it was later improved.

| Firms heard | drafter | 1 | 2 | 4 | 8 | 12 | 16 | 20 | 23 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| First choice right | 74.0% | 76.7 | 81.0 | 85.0 | 89.6 | 92.4 | 94.7 | 97.2 | 99.0 |
| Loss, nats | 0.84 | 0.71 | 0.59 | 0.47 | 0.33 | 0.24 | 0.17 | 0.10 | 0.04 |

## Options, simulated

| Design | Slowest 1% | Median | Bytes a token |
| --- | --- | --- | --- |
| Trees, but each round waits for all 24 (at most 0.5 s) | 12.1 | 14.5 | 2,630 |
| Run ahead, chains only | 16.5 | 22.9 | 2,310 |
| Run ahead, trees, the same bar for everybody | 16.8 | 24.5 | 2,420 |
| Bar from projected speed, to the power 6 (9473f79 and after) | 19.7 to 21.2 | 24.4 to 24.7 | 2,620 to 3,040 |
| **Bar from the speed still needed (c20ea57)** | **21.0 to 22.1** | **24.6 to 26.1** | **2,400 to 2,500** |
| One session alone, chains only | | 38.7 | 7,600 |
| One session alone, trees down to 0.012 / 0.003 | | 68.4 / 73.8 | 22,000 / 61,000 |

[rivals.md](rivals.md) has these designs built and measured on the real cluster. The variants without a commit here were one-line changes to the constants or loops of `drafting.py`, `budget.py` and `clock.py`. Trees add little to the
median at the peak. Their worth is that they give the scheduler something to hand to a session that lags: a chain cannot be made much faster at any price.

## Wrong guesses

- **We expected a median of 37 tokens/s and got 24.** We had assumed that wide trees would reach 6 or 7 tokens a round. The drafter's loss of 0.84 nats a token bounds that:
  a tree that holds every node above probability p reaches only about `ln(1/p) / 0.84` tokens, so doubling it buys 0.8 of a token. Only a better drafter moves this.
- **We thought that the first few firms' answers were worth acting on.** Acting at one firm gave 17.1 and 5,100 bytes a token; waiting for 30% of the weight gave 18.4 and 3,800
  (free-running, 9473f79). One firm is barely better than the drafter.
- **More help for short sessions stops paying.** Allowing them seven times the usual final wait in place of three lifted their median from 26 to 29, and the slowest 1% fell from 21.2
  to 20.4, because sessions of middle length became the slowest.

## The first price, and two ways in which it collapsed

[price.md](price.md) tells what replaced it. A node is worth its probability and costs `tokens per second * seconds per node`. That is 0.1 at the peak. The best bar was about twice that, and the optimum is flat: 1.6, 2.2 and 2.8 times
gave 19.9, 21.2 and 20.8. Workers measure the seconds per node themselves, as the median slope between their passes, so no setting describes the hardware.

Both failures showed as simulations in which no session finished:

1. With no price yet, every tree was at its largest, all passes had the same size, and there was no slope to measure, so the price stayed 0. A worker now falls back to half of its time per token.
2. The price used the rate of *decided* tokens. With `position_us` 60, one firm fell behind, decisions stopped, the price fell to 0.002, and the trees grew, which kept the firm behind. The rate now counts
   drafts by their probability (26ad3f7).

## Prompts

Reading the shortest prompt first starved long ones whenever passes were full: on the real cluster the first token's p99 was 16 s with `position_us` 60, 24 s on `all-hands` and 45 s on `long-precedents`. Prompts are now read by deadline,
which is later the more a session has to write (26ad3f7).
