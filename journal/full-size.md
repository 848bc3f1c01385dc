# 3,000 sessions on real machines

## The question for separate machines

Do 3,000 sessions on 24 firms of 30 servers, in cells, keep 90% of the speed that 400 get on four servers a firm, on the same machines? How long do streams pause when a machine loses power?

One machine cannot say. The load needs about 190 busy cores, and even 720 idle hollow servers failed to settle three times on 32 cores that were shared with other work. That may be the table of cells or only the machine.

## Method

Ninety virtual machines with AMD EPYC processors and about 2 ms between them: 72 of 4 cores for the firms (three each), 12 of 8 for the coordinators, three for the replicated store, two for the gateways and one for the load.
The hosts were shared, and took up to 39% of a machine's time. Traffic passed through tunnels and the store's disks through a layer that can drop unsynced writes, and both use the machines' own cores.

The conditions are `large-models`, with the same 1 Gbit/s of ingress and 100 Mbit/s a firm. Each host emulates its own part of those links, as `enbanc prepare` now does. Speeds are tokens/s, and **each figure is one run**, with a window of 45 or 55 s in place of 90.

Earlier, the links were shaped by hand and the benchmark saw nothing of other machines. Now the emulator is a proxy with one port for each firm, and each host serves its meters to the benchmark.
One emulator for the whole ingress was rejected unbuilt: about 50,000 messages a second would cross one machine twice.

## The first runs, at bc41a714

That commit has cells and admission by costs, but the old placement and the old cache. There were 45 coordinators and eight gateways, and ten cells formed by themselves. None of 18 compared sessions differed from the reference.

| Run | Slowest 1% | Median | Total | Queued | Moved | Longest pause |
| --- | --- | --- | --- | --- | --- | --- |
| 400 on four servers a firm, six coordinators | 17.3 | 19.9 | 8,093 | 0 | 0 | 1.6 s |
| 3,000 on 30, with the store's primary on a starved host | 0 | 12.7 | 37,187 | 2,524 | 897 | 11.3 s |
| **3,000 on 30, after the primary had moved** | **10.6** | **16.4** | 49,708 | 45 | 252 | 6.0 s |
| The same, with two power cuts, on busier hosts | 7.4 | 13.6 | 39,754 | 246 | 647 | 7.6 s |

**So 3,000 kept 61% of the slowest 1%'s speed, against a floor of 90%,** and 82% of the median. The mesh kept 55% at 2,000, with five times the ingress.
The cut of ten of one firm's 30 servers paused sessions for up to 7.6 s, and that of a machine with three coordinators for 7.5 s. The floor is 5 s.

Where the time went in the third and first rows:

| | 3,000: typical | Slowest 1% | 400: typical | Slowest 1% |
| --- | --- | --- | --- | --- |
| Tokens, and seconds | 469 in 28.5 | 182 in 19.2 | 510 in 25.6 | 360 in 21.1 |
| Accepting, queue and starting | 0.68 | 1.30 | 0.07 | 0.09 |
| Reading | 0.56 | 1.62 | 0.54 | 0.65 |
| The slower firms, and rounds | 24.4 | 5.8 | 24.5 | 19.6 |
| **A busy coordinator** | 2.03 | **4.33** | 0.57 | 0.78 |
| **The store** | 1.17 | **6.13** | 0.04 | 0.17 |

- The limit is a mean of 86 tokens/s. A token waited 2.8 ms for half of the firms, 8.1 for 90% and 49.5 for all, much as at 400.
- Servers spent 51% of their time on the fixed cost of passes and stalls, 21% scoring, 11% reading and 15% idle. The ingress was 30% full, at 762 bytes a token.
- Workers took 129 cores, coordinators 36, drafters 18, emulators 10, gateways 5 and the store 5.
- **The firms scale, and the operator's side makes the tail.** The primary was 76% busy with about 4,000 transactions a second. On average 15 of its backends were in the replicated write that ends a read, and nine in appends. The busiest coordinators' machines were 80% full.
- **A slow store passes for dead coordinators.** With flushes of up to 100 ms, 897 sessions were taken from live owners, and the table of cells changed again and again.

I had expected the ingress or the coordinators to give way first. An earlier run with hollow coordinators had shown the store holding, but its disk was quick and its round trips free.

## The second runs, at cdf94ae3

The question was whether the store's tail and the false takeovers were gone. Since bc41a714 came [placement by holdings](holdings.md), [one budget for a pass](one-budget.md), [a cheaper coordinator](cheaper-coordinator.md),
[one writer of the table](cells.md) and [shared proofs in the store](store-at-scale.md). There were also 30 coordinators on ten machines in place of 45 on twelve, and the machines were new ones. So no change has its own figure here.
The seeds were the same. The hosts took 9% of all processor time, and 40% of one firm's machine. None of 16 compared sessions differed from the reference.

| Run | Slowest 1% | Median | Total | Queued | Moved | Longest pause |
| --- | --- | --- | --- | --- | --- | --- |
| 400 on four servers a firm, four coordinators | 17.95 | 20.6 | 8,331 | 0 | 0 | 1.8 s |
| **3,000 on 30** | **14.8** | **19.0** | 57,014 | 0 | 190 | 2.4 s |
| The same with three power cuts, in a window of 70 s | 10.2 | 16.3 | 48,135 | 286 | 1,303 | 9.7 s |

**3,000 now keep 83% of the slowest 1%'s speed, still short of the floor of 90%,** and 92% of the median. After the first token they keep 88%. No session failed or was refused in any of the three.

| Power cut, 22 s apart, with no restart | Sessions whose longest pause began then and was over 2 s | The longest | Floor |
| --- | --- | --- | --- |
| Ten of one firm's 30 servers | About 200 | 5.6 s | 5 s: **missed** |
| Three of 30 coordinators | 90 | 3.5 s | Met |
| The store's primary | 2,854, with a median of 5.5 s | 9.7 s | **Missed** |

A later and longer pause hides an earlier one in these counts. The speed of untouched cells was not measured, and the compared sessions were drawn at random, not from those that a fault hit.

| Seconds | 3,000: typical | Slowest 1% | 400: typical | Slowest 1% |
| --- | --- | --- | --- | --- |
| Tokens, and seconds | 476 in 25.1 | 206 in 15.3 | 431 in 20.9 | 326 in 18.4 |
| To the first token | 1.18 | 2.56 | 0.74 | 0.83 |
| Accepting, queue and starting | 0.29 | 0.40 | 0.13 | 0.12 |
| **Reading** | 0.70 | **2.55** | 0.48 | 0.53 |
| The slower firms, and rounds | 22.5 | 9.4 | 19.0 | 16.8 |
| **A busy coordinator** | 1.38 | **2.58** | 1.15 | 0.85 |
| The store | 0.39 | 0.52 | 0.17 | 0.11 |

- The limit is a mean of 86 tokens/s, so the median takes 4.5 times the limit's time. A token waited 1.7 ms for half of the firms, 5.8 for 90% and 44.2 for all.
- Servers spent 50% on the fixed cost of passes and stalls, 25% scoring, 12.5% reading and 11% idle. The ingress was 34% full, at 740 bytes a token up and 577 down.
- Workers took 108 cores, coordinators 21, drafters 10, emulators 8, gateways 4 and the store 5.

## What stands in the way

1. **Short sessions that start slowly.** The slowest 1% wait 2.6 s for a first token, where they wait 0.8 s among 400. Most of it is the firms' reading. The store's part of their time fell from 6.1 s to 0.5.
2. **Uneven cells.** At one moment the ten cells had from 193 to 409 sessions, on equal servers. Gateways avoid a coordinator that lags, and its servers then stand short of work while others are crowded. That probably explains the first point, but is not traced.
3. **Starved hosts.** 190 sessions moved off slow coordinators with no fault, and 976 in the run with faults. One coordinators' machine lost 34% of its time to its host. Twins were falsely reported as frozen 1,057 times.
4. **The store's failover.** A new primary was named about 2 s after the cut, yet half of the sessions stood for over 5.5 s. Untraced.

Not run: masked, 96 firms, firms of unequal size, a partition, a whole cell, and any repeat.
