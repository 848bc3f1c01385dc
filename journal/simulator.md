# Two simulators

## The problem

A full benchmark takes 32 cores for three minutes, and its slowest 1% varies by 3%. The first scheduler was tuned in two simulators that were thrown away, so none of its choices could be redone.

## The real code on simulated time

`enbanc simulate` (e1eccdd) runs the real `Engine` and `Scorer`, messages and proofs included. Only the models are replaced. A recording keeps twelve candidates for each of 64,000 positions, with every model's
score under the noise. Replayed at temperature 0, they give the same guesses and the same winner, so no seam had to be cut in the product.

Its first costs were guesses, and it gave the old scheduler a median of 26.5 where the cluster has 24.5. We then traced a real run (41fd66d):

| On `peak`, mean ms | |
| --- | --- |
| A pass's injected time | 71 |
| Its real compute, while 24 servers run at once | 59, so it overruns by 3 |
| From one pass to the next | 18, of which 10 wait for coordinators |
| A coordinator's step, when it sends | 10.5 |
| A batch's latency | 178 |

The costs in `lab/sim/nodes.py` come from that one trace. [Performance](../docs/performance.md#the-simulator-and-the-roofline) compares every row.

**It misses two aims.** It was to run in seconds, and takes about two for each simulated second: 24 mirrors of six coordinators do real work on every node. And it was to be within 5% on every row.
It is optimistic, most with two servers and on `workday`. We tried slower commits and a blurred view of where sessions stop, and neither explained `workday`. We did not find the cause.

## The coarse model

So the search used a second program, all in Numba, which takes about 5 s for a full run (55ce520). It has every rival design as a parameter, and no messages or mirrors. Beside the real-code simulator it gave
a median of 25.9 against 26.5 for the old scheduler, and 49.1 against 49.4 for the new. It is in history and not in the tree, since it is a second copy of the policy and would drift.

## Wrong guesses

- **We blamed follow-ups for the gap to the cluster**, since one at a session's end means a second wait for every firm. Modelled, they cost 0.2 tokens/s.
- **Then the price.** Real rounds have more fixed time than the servers report, so we expected the cluster to want cheaper nodes. On separate machines a price of 0.66 in place of 0.84 gave 31.9 and 32.3, against 30.5 to 33.3.
- **The plain policy once came out at a median of 47, level with the planner.** The account showed no wasted drafts at all, which cannot be. The recording lists the true token first, and the replay had ignored a request for one guess only. The true median is 36.

## The roofline

`lab/sim/roofline.py` needs no tree search. If the odds are calibrated, a true prefix of chance p stands for 1 / p nodes that are as likely, so one walk along the recording gives tokens and nodes for every bar.
It is an estimate and no strict bound: it charges every wrong guess in full, although a wide tree hedges some. That is why `single` passes it.
