# Clocked rounds, free-running passes and second servers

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

No design wins everywhere, so a coordinator chooses between the last two from the share of firms that are a whole round behind. That share is about 9% in step under the reference conditions and 2%
taking turns with two servers, which leaves room for hysteresis.

**It chooses wrongly when stalls come by time.** It then sees many late firms and keeps in step, although fewer passes spare it nothing. Lateness is 13.5% in step and 14.2% taking turns there, against 10% and 14% when stalls
come per pass. Telling those apart would take minutes of trying both, and we did not build that.

The quorum hardly matters between 55% and 80% of the weight (20.6 at 55% and 21.2 at 75%; in an earlier series, 18.5 at 66% and 18.8 at 80%). At 33% the median lost 1.5 tokens/s. Starting to draft before the quorum added 0.7 to the median.

We did not expect separate coordinators to hurt. Three were slower than one, because their batches reach each worker at different points of its pass, and each waits for the others' work. Holding the pass turned
that into a gain, since drafting is then done in parallel.

## The second server

| Use | Worker time for each token written | Slowest 1% |
| --- | --- | --- |
| **Both always asked (built)** | 1.2 of prompt + 1.8 scored = 3.0 | 28.4, first token p99 0.7 s |
| Split, no hedge (modelled as 200 sessions on one server) | (1.2 + 3.0) / 2 = 2.1 | 25.5, first token p99 1.0 s |
| Split, hedged after 150 ms, if a warm cache were free (modelled by cutting stalls short) | (1.2 + 2.6) / 2 = 1.9 | 34.1 |
| The same, paying to keep the other half warm | 1.9 + (1.2 + 1) / 2 = 3.0 | not run |
| The same, with a cold cache | 200 sessions of about 830 tokens: 1.7 s for each hedge | longer than any stall |

A hedge is only useful with a warm cache, and keeping it warm costs as much as asking both, which has no hedging delay and needs no failover at all. So we built only that. It doubles the uploads, and
it doubles the stand-ins' real CPU, which matters when all 48 servers share one machine.
