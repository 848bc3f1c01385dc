# The rival designs, built and measured

This describes the first scheduler. [planner.md](planner.md), [overlap.md](overlap.md) and [learnt-odds.md](learnt-odds.md) tell what replaced it.

## The problem

[run-ahead.md](run-ahead.md) and [rounds.md](rounds.md) chose between designs in a simulation, and the split and the hedge were only modelled. A simulation can be wrong
in just the way that decides a choice. So we built each rival as one small commit on top of 04584fd, and ran it on the real cluster. The commits were merged without
their changes, so `git checkout` brings any of them back. They are experiments: they have no tests of their own and were never run under faults.

## Method

```sh
./run bench peak --warm-up 12 --window 25 --limit 10 --compare 3 --json run.json
```

We added `--up '--servers-per-firm 2'` or `--conditions timed-stalls` where a heading says so. The designs ran in turn, each on a fresh seed, on a separate 32-vCPU machine
(AMD EPYC) that ran nothing else. The first run of each was in one series, and the other two in a second series. Every run is shown, and "current" is 04584fd.
Three sessions of each run were compared with the reference, 96 in all, and none differed.

These are short runs, of about 1,000 sessions each. A fifth of those were still going at the limit and count with their speed so far. So compare the figures with each other,
and not with those of a full run.

Speeds are in tokens/s. *Scored* and *read* are the tokens that a firm's servers together score, and read into their caches, for each token written. *Passes* are a firm's, in a second.

## One server a firm

| Design | Seed | Slowest 1% | Median | Total | First token p99, s | Longest pause p99, s | Bytes | Scored | Read | Passes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **Current** | 76944 | **18.5** | 22.6 | 9,123 | 1.41 | 1.12 | 2,365 | 2.24 | 1.22 | 10.8 |
| | 993392 | **19.3** | 23.1 | 9,548 | 1.50 | 1.25 | 2,395 | 2.26 | 1.15 | 10.8 |
| | 46814 | **18.4** | 21.8 | 8,995 | 1.37 | 1.37 | 2,414 | 2.28 | 1.21 | 10.5 |
| Free-running (d208290) | 90983 | 16.5 | 20.9 | 8,324 | 1.97 | 1.53 | 3,407 | 3.23 | 1.09 | 22.8 |
| | 148835 | 17.0 | 21.4 | 8,436 | 1.49 | 1.25 | 3,340 | 3.17 | 1.20 | 22.7 |
| | 325673 | 17.4 | 21.4 | 8,518 | 1.60 | 1.39 | 3,290 | 3.10 | 1.19 | 23.4 |
| The same, with `price` in `budget.py` halved | 866282 | 11.6 | 15.4 | 6,353 | 1.56 | 1.47 | 7,178 | 6.74 | 1.13 | 8.3 |
| The same bar for every session (144bc3d) | 165056 | 16.1 | 23.2 | 9,085 | 1.54 | 1.28 | 2,433 | 2.31 | 1.26 | 10.4 |
| | 339488 | 15.3 | 22.5 | 9,172 | 1.41 | 1.22 | 2,369 | 2.24 | 1.35 | 10.5 |
| | 188952 | 16.4 | 23.3 | 9,512 | 1.32 | 1.10 | 2,322 | 2.20 | 1.04 | 10.4 |
| Chains only (5ba2b8f) | 141199 | 16.3 | 21.6 | 8,624 | 1.45 | 1.39 | 2,084 | 1.97 | 1.21 | 12.3 |
| | 150857 | 15.1 | 21.2 | 8,495 | 1.34 | 1.23 | 2,153 | 2.03 | 1.22 | 12.3 |
| | 85504 | 16.4 | 21.5 | 8,818 | 1.81 | 1.24 | 2,041 | 1.93 | 1.19 | 12.3 |
| Each round waits for all 24 (560ce80) | 858511 | 8.9 | 12.2 | 5,234 | 2.60 | 1.75 | 2,856 | 2.67 | 1.08 | 4.9 |

The current design wins: its worst run beats every rival's best. The two designs that lost by far ran once.

- **Running ahead doubles the slowest 1%.** The rival kept trees, and counted the wait as fixed time so that they could grow to suit its long rounds.
- **Trees and the sliding bar are each worth about 3 tokens/s, and neither is any use to the slowest 1% alone.** Chains with the sliding bar and trees without it come out the same.
  The sliding bar costs the median little or nothing.
- **Free-running loses 1.5 tokens/s and costs more.** Its coordinators sent 870 batches a second against 60, and took 4.0 cores against 1.6. It scored 40% more for each token.
  We suspected that our price, which is made for rounds, kept its trees too small. Halving the price made it far worse. We did not try a higher one.

## Stalls by time (`timed-stalls`)

| Design | Seed | Slowest 1% | Median | Total | First token p99, s | Longest pause p99, s | Bytes | Scored | Read | Passes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Current | 566881 | 16.6 | 20.4 | 8,069 | 2.62 | 1.79 | 2,627 | 2.48 | 1.30 | 10.5 |
| | 510038 | 14.5 | 20.2 | 8,207 | 1.85 | 2.22 | 2,674 | 2.55 | 1.11 | 10.5 |
| | 10078 | 15.3 | 20.5 | 8,031 | 1.69 | 2.30 | 2,775 | 2.61 | 1.26 | 9.9 |
| Free-running (d208290) | 340265 | 17.2 | 21.9 | 9,070 | 1.97 | 2.20 | 2,936 | 2.78 | 1.21 | 25.4 |
| | 424525 | 16.2 | 21.9 | 8,967 | 2.37 | 1.79 | 3,055 | 2.90 | 1.22 | 25.0 |
| | 977184 | 14.8 | 20.4 | 8,387 | 3.70 | 3.14 | 3,468 | 3.27 | 1.23 | 23.8 |

Here more passes bring no more stalls, and the clock's lead is gone. The slowest 1% is a tie within the noise, and free-running wrote 3% to 13% more in total.

## Two servers a firm

- **Both asked** is the current design.
- **Split** (4fceffa): each of the six coordinators uses one server of each firm, three on each side.
- **Hedged, warm** (9e0630e): split, and the twin's work is held back until the first server is 150 ms later than its quickest answer. Once a second the twin reads the new prompts and the decided text.
- **Hedged, cold** (d5f0bd4): an idle twin reads nothing. It keeps what earlier hedges made it read.

| Design | Seed | Slowest 1% | Median | Total | First token p99, s | Longest pause p99, s | Bytes | Scored | Read | Passes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Both asked | 737182 | 21.5 | 23.7 | 9,426 | **0.83** | 0.87 | 3,761 | 3.54 | 2.41 | 18.7 |
| | 862205 | 20.6 | 24.4 | 9,298 | **0.91** | 0.89 | 4,100 | 3.88 | 2.50 | 18.7 |
| | 53648 | 21.4 | 23.9 | 9,603 | **0.68** | 0.66 | 4,011 | 3.75 | 2.33 | 18.6 |
| Split | 591702 | 22.7 | 28.2 | 11,474 | 1.11 | 1.04 | 2,853 | 2.69 | 1.21 | 22.5 |
| | 390993 | 22.3 | 27.2 | 10,761 | 1.30 | 1.33 | 3,178 | 3.00 | 1.07 | 21.7 |
| | 134188 | 22.6 | 28.4 | 11,281 | 1.14 | 1.15 | 2,906 | 2.75 | 1.09 | 22.3 |
| Hedged, warm | 973645 | **24.5** | 28.3 | 11,303 | 0.98 | 0.86 | 2,857 | 2.70 | 3.23 | 25.1 |
| | 60386 | **23.8** | 28.0 | 11,270 | 1.20 | 0.99 | 2,900 | 2.74 | 3.27 | 25.1 |
| | 684319 | **24.1** | 28.4 | 11,435 | 1.15 | 0.94 | 2,843 | 2.69 | 3.35 | 25.4 |
| Hedged, cold | 961874 | 20.5 | 26.0 | 10,349 | 2.22 | 1.17 | 3,172 | 3.00 | 2.84 | 20.4 |
| | 8616 | 22.5 | 26.9 | 10,501 | 2.30 | 1.14 | 3,283 | 3.07 | 2.89 | 20.7 |
| | 551994 | 21.7 | 26.7 | 10,445 | 2.26 | 1.05 | 3,400 | 3.22 | 3.10 | 20.9 |

**We chose wrongly for speed.** The warm hedge beats asking both by 2.7 tokens/s in the slowest 1% and by 4.4 in the median, with 29% fewer bytes. Even the plain split beats it.
Asking both keeps the shortest first tokens and pauses, and needs no failover.

- **The model had the cost of a warm cache right, and we drew the wrong conclusion.** A warm hedge reads 2.1 more tokens than the split for each token written: the prompt again, and the token itself.
  Scored and read together come to 6.0, against 6.3 for asking both. But the twin reads in passes that no round waits for, while asking both puts every token into a pass that one does.
  That is our explanation, and we did not test it. A part of the gap may belong to this test: scoring costs the stand-ins real CPU and reading hardly any, and the 48 workers took 20 to 21 of the 32 cores
  when both were asked, against 17 to 18.
- **A cold cache saves almost nothing.** It reads 2.9 tokens against 3.3, so hedges come often enough that the twin reads most sessions anyway, and at the worst moment. First tokens took twice as long as with
  no hedge at all. It should not be used.
- **The hedge adds less to the split than we had modelled:** 1.5 tokens/s in the slowest 1%, and nothing in the median.

Asking both gained about 2 tokens/s after these runs, by taking turns. A warm hedge that also asks both for first tokens has since replaced it ([second-server.md](second-server.md)).
