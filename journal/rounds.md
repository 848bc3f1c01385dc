# Clocked rounds, free-running passes and second servers

This describes the first scheduler. [planner.md](planner.md), [overlap.md](overlap.md) and [learnt-odds.md](learnt-odds.md) tell what replaced it.

Figures are simulated as in [run-ahead.md](run-ahead.md) unless they say otherwise; each is the slowest 1% in tokens/s.

## The problem

Once nobody waits for a stalled firm, a stall still costs in two ways. Guesses made without that firm are wrong more often, and each wrong one throws away the work since. And the last commit waits for it.
Under the reference conditions stalls come per pass, so more passes mean more stalls. But a worker that waits for the next round is idle for a whole round trip.

## Options

| Design | Passes a second | Reference | No stalls | Two servers a firm | Stalls by time, 0.2 a second |
| --- | --- | --- | --- | --- | --- |
| Free-running: act on every answer (9473f79) | 20 to 24 | 18.5 to 19.1 | | | |
| One clock, one coordinator (c20ea57) | 9 to 10 | 20.5 to 21.2 | 22.6 | 25.1 | |
| Three coordinators, each with its own clock (c20ea57) | 23 to 25 | 18.0 to 18.7 | 26.6 | 26.0 | |
| Workers wait for two of three coordinators | 12 | 18.3 | | | |
| All coordinators in step (26ad3f7) | 10 to 11 | **21.0 to 22.3** | | | 14.4 |
| Two groups that take turns (1c23d44) | 21 to 26 | 20.0 | **31.4** | **28.4** | **17.5** |

Free-running also cost 3,200 to 4,100 bytes a token against 2,400, because it drafts from thin information.

No design wins everywhere, so at first a coordinator chose between the last two from the share of firms that are a whole round behind. That share is about 9% in step under the reference conditions and 2%
taking turns with two servers, which leaves room for hysteresis.

**It chose wrongly when stalls came by time.** It then saw many late firms and kept in step, although fewer passes spared it nothing. Lateness is 13.5% in step and 14.2% taking turns there, against 10% and 14% when stalls
come per pass. Telling those apart would take minutes of trying both, and we did not build that.

The quorum hardly matters between 55% and 80% of the weight (20.6 at 55% and 21.2 at 75%; in an earlier series, 18.5 at 66% and 18.8 at 80%). At 33% the median lost 1.5 tokens/s. Starting to draft before the quorum added 0.7 to the median.

We did not expect separate coordinators to hurt. Three were slower than one, because their batches reach each worker at different points of its pass, and each waits for the others' work. Holding the pass turned
that into a gain, since drafting is then done in parallel.

A 30-minute run on separate machines showed a worse fault: the median sat at either 18.1 or 22.4 for minutes on end, with more passes in the slow state. We take that to be the choice feeding itself, since
turns meet more stalls, but did not trace it. The choice by lateness is gone; see below.

## Where a round goes

The real median was 21 where the simulation had 25, so we logged every receive, step and pass at full size (f91fc72, one machine). A round took 122 ms. The link's parts are worked out from its rate and delay:

| Part | ms |
| --- | --- |
| The pass: 20 fixed, 25 scoring, 12 reading | 57 |
| The round trip to the 18th firm | 31 |
| 100 KB of answers through a 100 Mbit/s link, and the next batch back | 11 |
| The coordinator, from the quorum to its last send | 12 |
| Waiting for the slowest of six coordinators, and the worker's own handling | about 11 |

The trace also showed a coordinator that stayed out of step for good: workers waited 40 ms for the others, who were 60 ms away, so it got passes of its own. These are single real runs of 25 s, good to about 3%:

| Change | Commit | Rounds a second | Median |
| --- | --- | --- | --- |
| Before | f91fc72 | about 8 | 20.6 to 21.0 |
| Always take turns | | 16.7 passes | 21.1 |
| Wait 90 ms for the other coordinators | | about 8 | 21.3 |
| [Better odds](odds.md), and a quorum of 50% | f815fe0, without its reading | about 9 | 21.9 |
| Read prompts between rounds from 8 ms up | f815fe0 | | 22.1 |
| Proofs and late drafts while the firms work | fc4c1d8 | 10.4 | 22.9 |
| The same, with drafting split over threads from 32 positions up | | 9.6 | 22.2 |
| All of it, full length | 04584fd | 10.2 | 23.5 |

**Rounds a quarter faster gave only an eighth more speed.** We had expected 28. More passes meet more stalls, and a smaller quorum guesses wrong more often. In the simulation, recalibrated to this trace, the
median stayed between 23.3 and 24.5 for every quorum from 35% to 80%, every price from half to 1.4 times ours, and with or without reading between rounds. With no stalls it was 30.5.

So the bottleneck is the stalls themselves. A missing firm changes 0.8% of the guesses, and is heard about 0.45 s later. With about 1.6 firms missing on average, that comes to 6 ms of a token's 43. Then the last commit of a 100-token
session waits up to 0.9 s of its 5. No setting that we tried lifted the simulated slowest 1% above 21.5.

Reading between rounds disappointed. It takes 11 ms off a round, but its passes stall too, and from 8 ms up it raised the first token's p99 from 1.2 to 1.8 s. From 20 or 30 ms up it gained perhaps 3% in total tokens/s, and
the p99 was 1.4 to 1.7 s in six runs, against a limit of 1.5. Without it the p99 was 1.2, so it went (56dd79d). A lone coordinator under heavy load, which has nobody to take turns with, may miss it; we did not measure that.
Fetching the n-gram rows ahead (f815fe0) showed no gain that we could measure, and was taken out.

Not built: a first, small catch-up pass over the sessions with narrow margins. We estimated 3 to 5%.

## Turns, again

We removed the two groups in f815fe0, believing that reading between rounds hid the round trip just as well. On `all-hands` it does not, because 10 MB of answers take 80 ms to get through the ingress.

| all-hands | Commit | Total tokens/s |
| --- | --- | --- |
| In step, reading between rounds | 497059a | 21,400 |
| A large pass starts without waiting, so that turns arise by themselves | 4ade019 | 18,300 |
| **Two fixed groups** | 8bcd120 | **24,700** |

Turns that arose by themselves were uneven, and each firm made different ones, so every batch waited behind a long pass somewhere. The groups now begin when a round's nodes add more than 125 ms, where passes are few anyway.
A first rule, by the *share* of the round that they add, would have taken turns at the peak on links with no delay.

Choosing by load alone lost something that the choice by lateness had got right. With two servers a firm, stalls are hidden and turns pay at the peak too: in step the slowest 1% had 21.8 and the median 24.9, and
taking turns 23.9 and 27.5 (one 30 s run each). So coordinators also took turns when nearly every firm had a spare (bf55720), until the first token [ruled that out](second-server.md).

## The second server

| Use | Worker time for each token written | Slowest 1% |
| --- | --- | --- |
| Both always asked | 1.2 of prompt + 1.8 scored = 3.0 | 28.4, first token p99 0.7 s |
| Split, no hedge (modelled as 200 sessions on one server) | (1.2 + 3.0) / 2 = 2.1 | 25.5, first token p99 1.0 s |
| Split, hedged after 150 ms, if a warm cache were free (modelled by cutting stalls short) | (1.2 + 2.6) / 2 = 1.9 | 34.1 |
| The same, paying to keep the other half warm | 1.9 + (1.2 + 1) / 2 = 3.0 | not run |
| The same, with a cold cache | 200 sessions of about 830 tokens: 1.7 s for each hedge | longer than any stall |

A hedge is only useful with a warm cache, and keeping it warm costs as much as asking both, which has no hedging delay and needs no failover at all. So we shipped only that. It doubles the uploads, and
it doubles the stand-ins' real CPU, which matters when all 48 servers share one machine.

Built and measured later, the warm hedge beat asking both in step by 2.7 tokens/s ([rivals.md](rivals.md)), so that reasoning was wrong about speed. [second-server.md](second-server.md) has the design that replaced both.
