# A firm that is slower than the rest

Speeds are the slowest 1% in tokens/s.

## The problem

With only firm 11 at 60 µs a token, `peak` in 200 lanes with the `public` drafter gave 0 in three runs of three (5b9b6e0). The first token's median was 16 to 19 s,
and firms scored 20 to 23 tokens for each one written. With all 24 firms that slow, the simulator gave 16.5. Making firms faster starved sessions.

A batch settled when the quicker half had answered, and the price came from that latency. So the slow firm was *late* for ever, and the planner ran ahead of it as it does of a stall.
Nothing was decided, so a node's yield fell, the price with it, and the trees grew wider still.

## What we chose (3fd0a3e)

The tree stays priced by the quick firms. A slow server gets a price of its own, and its mirror gets only the drafts that meet it.

We first meant to mirror everything, and send a bitmap of the nodes to score. A sum ruled that out before it was built: edits take about 0.7 MB/s on `peak`, so on a thin link
the *down*link would still be full. Instead each server's work is the difference between what its mirror holds and what it should (`placement/mirrors.py`). Servers with equal mirrors share one
computation. The same code gives a new connection its snapshot, and later gave [homes](homes.md) for nothing.

## What failed

The first price was `1 - exp(-excess / 0.16 s)`, straight from the median of five answers. We expected a proportional controller with no integrator to be stable. It was not:
whenever the queue emptied, the price fell to nothing, and the server was sent the thousands of nodes that the quick firms had meanwhile grown. In one trace its lag went 0.1, 0.9, 2.5, 4.1, 0.1 s.
Five of the first 17 seeds of the sweep failed.

The cure was a price of `excess / (excess + 0.08 s)`, whose depth falls only as 1 / excess, and a memory of 1 s on the way up and 3 s on the way down. We changed both at once, so we do not know each one's part.

| Sweep seed | What is slow | All that slow | Undamped | Damped, 0.05 s | Damped, 0.1 s |
| --- | --- | --- | --- | --- | --- |
| 2 | A 0.9 Mbit/s link, and 221 µs a token | 12.9 | 5.5 | 26.0 | 24.6 |
| 8 | 286 µs a token | 7.7 | 5.1 | 8.8 | 10.0 |
| 16 | 392 µs a token, and a far firm | 7.1 | 3.9 | 13.4 | 13.5 |

A window of outstanding nodes, as in TCP, was the next thing to try. It was not needed.

## Each part by itself

Simulated with 12 firms and two coordinators, one seed, on the case above:

| Design | Slowest 1% | First token, p99 | The slow firm scores, for each token |
| --- | --- | --- | --- |
| All firms slow, with or without own prices | 15.7 | 1.3 to 1.5 s | 1.7 |
| One slow, even chances at 0.08 s of excess | 24.2 | 1.3 s | 1.15 |
| At 0.16 s | 23.9 | 1.9 s | 1.23 |
| At 0.16 s, trees up to 16 times its depth in place of 8 | 23.9 | 2.1 s | 1.22 |

The limit on the trees' depth (`lead`) gains no speed. It is there because the quick firms and the coordinator otherwise spend real processor time on text that the slow firm will not reach for seconds.

An early attempt to make the simulation cheaper kept 8 firms and tripled their stalls. It gave 9.7 where the full one gives 16.5, since each server then loses three times as much of its time.

## Measured

In turns on one quiet machine, with a window of 40 s:

| | 5b9b6e0 | 3fd0a3e |
| --- | --- | --- |
| Slowest 1% | 0, 0, 0 | 24.2, 26.9, 22.3 |
| Median | 11.7, 11.7, 12.2 | 30.2, 32.2, 30.2 |
| First token, p99 | 66, 66, 69 s | 2.05, 1.42, 3.17 s |
| Tokens scored for each one written, mean of the firms | 20 to 23 | 3.4 to 3.7 |

The slow firm now spends three quarters of its time on tokens that it must read or score in any design: 6,200 written a second, times 2.1, times 60 µs. The rest is nearly all the passes' fixed time.

## First tokens

Two of those three runs missed the limit of 2 s. A pass read for at most 0.1 s, which gave prompts about half of the slow server's time, and they need 42% of it. So we think that the prompts of one stall
took seconds to clear. A pass now reads half of what is queued, up to twice as much as before (9b08228). Simulated with 8 firms, at the same speed in each case:

| First token, p99 | Before | After |
| --- | --- | --- |
| The case above | 1.35 s | 1.08 s |
| All firms slow, 400 lanes | 8.2 s | 5.5 s |
| All firms slow, `workday` in 100 lanes | 1.72 s | 1.34 s |

Doubling `read_s` for every pass did as well, but also lengthens the passes that catch up after a stall: one of two runs had a pause p99 of 1.86 s against 1.19.

## The sweep, and what it costs equal firms

On 2be1e85 seeds 0 to 29 of `enbanc sweep` all hold. The lowest ratio to the all-slow cluster is 0.92, where one firm is so slow that prompts fill its time. Seeds 17 to 29 played no part in the design.

With equal firms and a free drafter, `peak` was then 3 to 5% slower than at 5b9b6e0, in three alternating runs each.

## Equal firms had prices too (f3f3370)

The simulator showed the cause: with equal firms, servers scored from 2.05 to 2.7 tokens for each one written. The median of five answers hides a stall, but not the backlog that follows it. And an excess that rises quickly
and falls slowly turns the usual spread of passes into a price for nearly everybody. Each firm was sent a different part of each tree, so guesses rested on fewer firms than had answered.

With a drafter in its own process it was worse. Nodes that nobody was sent yielded nothing, the price fell, and the trees grew to 6 nodes for each token on `peak` and 14 on `workday`, of which under 3 were scored.
[Drafting ahead](drafting-ahead.md) had noticed the large trees, and blamed the latency.

Simulated with 24 firms at 60 µs, 100 lanes and the `public` drafter; slowest 1% and median for two seeds:

| Design | Seed 1 | Seed 2 |
| --- | --- | --- |
| A price for any excess | 23.3, 26.6 | 22.1, 26.0 |
| No prices at all | 23.9, 27.7 | 23.3, 26.6 |
| A quarter of a round is allowed, and an excess must last 1.2 s | 24.0, 27.7 | 23.0, 26.5 |

Two more changes came from traces with two servers a firm, and were not measured by themselves:

- **Firms are compared, not servers.** A long prompt delays one group at every firm, and half of all servers then looked slow.
- **The excess can only grow by a bounded step.** A server that began to stand in for its twin reported a backlog of 5 s for a moment, and its firm had a price of 0.9 falling to 0.5 for eight seconds.

On f3a38c0 seeds 0 to 31 of the sweep all hold, and the lowest ratio is 1.08.
