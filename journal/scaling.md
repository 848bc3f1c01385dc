# From the simulation to the real cluster

## The problem

The simulation of [run-ahead.md](run-ahead.md) promised about 21 tokens/s for the slowest 1%. The first real run, with one coordinator on a 32-vCPU machine, gave 10.7, and two servers a firm
were no faster. So stalls were no longer the limit. The coordinator was only 68% busy, and that misled us at first: in clocked rounds all of its work lies between one pass and the next, so it
adds to every round long before it fills a core.

## Where the time went

One coordinator, for a round of 2,300 nodes and 24 firms, on a quiet machine:

| Work | Before, ms | After 83e5cdb |
| --- | --- | --- |
| Drafting 2,400 positions (at the worker's cost for a row; on up to 4 threads) | about 25 | about 21 |
| Decoding, checking and filing 55,000 lists | 18.8 | 15.0 |
| Weighing partial blends and pruning | 16.6 | 12.6 |
| Proving 1,000 tokens | 8.8 | 7.7 |

Dropping Numba's reference counts from hot kernels, removing two unpredictable branches and weighing fewer nodes saved a fifth. We had hoped for half. What is left looks like cache misses, since a node's 24 lists arrive in 24
different frames and lie far apart.

All of this divides by the number of coordinators, so we spent the effort on making several work together ([rounds.md](rounds.md)), and `enbanc up` starts one for every five cores.

| Coordinators | Commit | Slowest 1% | Median |
| --- | --- | --- | --- |
| 1 | e2dfdc5 | 10.7 | 13.1 |
| 3, not yet in step | e2dfdc5 | 16.8 | 20.2 |
| 2 / 4 / 6, in step | 770fd48 | 15.9 / 14.7 / 17.1 | 18.7 / 17.5 / 21.3 |

These are single runs with windows of 22 to 25 s, and differ by about 1.5 tokens/s from run to run. [The first figures](first-figures.md) are at full length.

## The workers' real compute

The conditions charge 10 microseconds a token, "or the real time if that is longer". A stand-in's row of 32,000 took 22 microseconds on a busy machine at first, so the real time ruled.

| Step | Commit | A row, microseconds |
| --- | --- | --- |
| First `exact` lists | 27c2f11 | 22 (busy machine) |
| Less arithmetic in the sweep, aligned memory, no ranking of entries out of reach | 740b3c0 | 11.1 (busy), 10.6 (quiet) |
| Only column maxima are stored; no reference counts | 83e5cdb | 8.7 (quiet) |

Of the 8.7, filling the row takes 3.3 and the sweep 3.5. We had blamed the hash, but it was only 1.4 of the sweep's 3.6 before the last step; the rest was memory traffic. We considered changing the noise so that lucky tokens could be
listed without hashing all of them, estimated 5.5 in place of 7 for the selection, and left the rule alone.

When 24 workers run their passes at the same moment on 32 virtual CPUs, a list costs about 25 microseconds all told, three times the quiet figure. That is the largest bottleneck that we have found on one machine. It is mild on `peak`, where the
injected time of a pass is about the same, and it rules with 96 firms (workers take 26 of the 32 CPUs), with two servers a firm (21) and on `all-hands`.

It does not explain everything. On a second machine the workers used only 9 cores, and the median was still 21 where the simulation has 25. A trace at a fifth of the load showed rounds of about
105 ms, as simulated, and no fault in the clocking. We suspected the fair-share rule, since with six coordinators the busiest user often holds more than 16% of one's sessions, but that user's median was 20.6 against 20.9.
A trace of full-size rounds found the rest; see [rounds.md](rounds.md#where-a-round-goes).

## Two ways in which overload fed itself

- **A firm's absence.** The measured speed fell to nothing, so the price did, and every tree grew to its limit. The firm's return then took one huge pass, and 400 clients paused for 6 to 12 s. Drafting now stops once nothing has been decided for 1.5 s.
- **A starved machine.** The same fall in price made steps so long that a coordinator missed its heartbeats, lost its links and had to send every session again. The price now has a floor that grows with the number of sessions (66eccf2).

## Memory that rose in steps

In the first 30-minute run a coordinator went from 287 to 302 MB after minute 5, and a store node from 316 to 530 MB ([measuring.md](measuring.md)). We sampled private and shared memory apart, for each program.

- **No leak.** With three firms and no stalls, a coordinator served 8,300 sessions and its private memory moved from 122 to 123 MB after the first minute. With stalls it rose from 142 to 154 MB between minutes 5 and 30,
  in steps (both at ce0acd1). A stall widens the trees, the arenas are reallocated larger, and we had told the allocator to keep what is freed. So a node stayed as large as its worst moment.
- **The store's growth was PostgreSQL's shared buffers**, which filled with ended sessions at 10 MB a minute on `peak`. Its private memory, and Patroni's, were level.

Since 05f7c4a nodes give freed memory back every 20 s, and the buffers are 64 MB in place of 256. We did not try dropping the allocator's settings altogether, which would bring back a page fault for every 4 KiB of every round's arrays.
In a 38-minute trial of 51,700 sessions, a coordinator's private memory wandered between 180 and 190 MB from minute 2 on, and the buffers were full after 6 minutes. The gateway, which that trial left as it was, rose from 104 to 110 MB
and stopped at minute 20. etcd rose by 0.3 MB a minute throughout. It keeps an hour of history and 10,000 log entries, so it should stop. In the [46-minute run](first-figures.md#memory-over-46-minutes) it fell for the first time at minute 43, too late to show a level. A store of 250 million tokens was [no slower](store.md#size-and-speed) with the smaller buffers.

## Long outputs slowed at their end

One run had shown tokens 7% slower after the 3,300th. We put it down to something in the cluster at that moment, since all sessions ran side by side, and we were wrong. We gave each lane's first request a random length, so that every
position was being written at every moment. Mean milliseconds a token:

| Commit | 100 to 1,000 | To 2,000 | To 3,000 | To 4,000 | Last 300 of those |
| --- | --- | --- | --- | --- | --- |
| 3f22099, one machine | 37.4 | 37.4 | 38.1 | 40.2 | 42.2 |
| The same, another seed | 37.8 | 38.3 | 39.2 | 41.8 | 44.4 |
| 10c50d0, separate machines | 36.1 | 36.3 | 36.1 | 36.5 | about 36 |

The curve bends towards the session's end, which pointed away from any cost of length and at the budget. It aimed every session at one finishing speed, so a session with time in hand spent all of it on its last few hundred tokens.
The pacing of 10c50d0 spreads that time over at least a quarter of the output. That commit changed more than this, so the cause is inferred and not isolated.

## The first token on a replicated store

With two servers a firm, the median first token took 0.20 s on one machine with SQLite and about 0.30 s on separate machines with PostgreSQL. Each read there costs 9 ms or more, because it ends with a replicated write to prove that what
it saw is durable, and a new session waited for four in a row. Median milliseconds, one traced run each:

| Stage | Before | With 7d100b0 |
| --- | --- | --- |
| The key | 16 | 10 |
| Idempotency key, roster, tokenizing and saving | 46 | 22 |
| From the nudge to the engine | 11 | none |
| From there to the first decided token | 195 | 180 |
| Its append | 9 | 8 |
| First token, as the client saw it | 320 | 250 |

The gateway now makes two of its reads at once, and the nudge carries the session. A stale copy is harmless, since the append is fenced by epoch and position. The key's row did not change in the code: the first run's gateway was short of CPU,
so only about 25 ms of the gain is surely ours. We also wrote a version that skipped the idempotency look-up unless the request was refused. It saved the same one read and needed a case for each kind of refusal, so we dropped it untimed.
