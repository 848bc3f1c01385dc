# What the fixes of 0.3.0 cost in speed

On `peak`, 0.3.0 is about as fast as 0.2.0. But it seems to have given back most of what `04c607f`, which lies between them, had gained for large models.

## Method

0.2.0 (`4306bb9`) and `421f7dc` took turns on one virtual machine with 32 AMD EPYC vCPUs, 125 GiB and Python 3.11.7, which ran nothing else. Each was installed, and had built its stand-ins and
compiled its kernels in a very short bench. Each of three turns then ran this for `small-drafter` and for `large-models`, with SQLite:

    ./run bench peak --conditions CONDITIONS --seed 1 --window 40 --compare 10

No run was left out. All twelve exited with 0, no session failed or was refused, and each run's ten compared sessions equalled the reference.

## Against 0.2.0

Speeds are in tokens/s, and runs are in order. [Performance](../docs/performance.md#current-figures) has each run of `421f7dc`. The change is that of the medians of three.

| Conditions | Figure | `4306bb9`, each run | `421f7dc`, median of three | Change |
| --- | --- | --- | --- | --- |
| `small-drafter` | Slowest 1% | 21.63, 21.63, 21.41 | 21.75 | +1% |
| | Median | 23.98, 24.14, 24.07 | 24.89 | +3% |
| | First token p99, s | 1.15, 1.05, 1.26 | 1.10 | -4% |
| | Longest pause p99, s | 1.69, 1.15, 1.47 | 1.17 | -20% |
| `large-models` | Slowest 1% | 15.15, 14.68, 15.44 | 15.52 | +2% |
| | Median | 17.33, 17.24, 17.47 | 17.86 | +3% |
| | First token p99, s | 1.24, 1.21, 1.23 | 0.97 | -21% |
| | Longest pause p99, s | 1.62, 1.66, 1.63 | 0.98 | -40% |
| | Tokens read per firm per token | 1.33, 1.30, 1.35 | 2.57 | +93% |
| | Tokens scored per firm per token | 1.83, 1.83, 1.91 | 2.43 | +33% |

The two commits' ranges overlap for the slowest 1% in both cases, and for `small-drafter`'s first token and pause, so those show no change. The worst run under `small-drafter` was `421f7dc`'s, at 21.25.
In 0.2.0's first two turns the vCPUs waited 13 and 11 s for the host, against 1 to 2 s in the other four. Those turns gave its two lowest results under `large-models`, so the comparison slightly favours `421f7dc`.

With four servers a firm reads twice as much, since [every session has a copy](bugs/coordinators/stop-5-copies.md). The shorter pauses fit that too, as a copy hides a stall.

## Against the code just before the fixes

The table above is the sum of `04c607f`'s speed work and the fixes, so it does not show that the fixes were free. `04c607f` was not run beside them. Its figures were taken as `857e555`, on other machines of the same size:

| Conditions | Slowest 1% | Median | First token, p99 | `421f7dc` against it: slowest 1%, median |
| --- | --- | --- | --- | --- |
| `large-models` | 17.7, 17.4, 17.0 | 20.5 | 1.27 s | -11%, -13% |
| `small-drafter` | 22.9 | 26.2 | 1.21 s | -5%, -5% |

The first row's loss is close to the 12% and 13% that the simulator gave for copies with four servers. Its first two runs had a contended host. Beside them `ae456bf`, which waits for its drafter and has no homes, gave 4.1, 5.3 and 6.6.
The second row is one run on a faster machine, whose workers took 0.31 of a core each against 0.49 here. It cannot tell a cost from that difference.

## On the replicated store

`small-drafter` with `--up '--store postgres'`, on a fresh machine of the same size, 0.2.0 and `8c8b51c` in turns. Every run compared ten sessions with the reference, and none differed.

| | 0.2.0 | `8c8b51c` |
| --- | --- | --- |
| Slowest 1% | 19.85, 20.71, 20.84 | 21.14, 21.59, 21.40 |
| Median | 22.33, 23.33, 23.42 | 24.04, 24.41, 24.33 |
| First token, p99 | 1.61, 1.13, 1.35 s | 1.16, 1.26, 1.22 s |
| Longest pause, p99 | 1.84, 1.43, 1.92 s | 1.54, 1.39, 1.38 s |
| The store's cores | 1.60, 1.48, 1.39 | 1.63, 1.63, 1.60 |
| The whole command | 178, 124, 124 s | 193, 142, 142 s |

In 0.2.0's first turn the vCPUs waited 39 s for the host, against 2 to 8 s in the others. This too is the sum of the speed work and the fixes. The command takes 18 s longer, outside its window; where was not traced.

## The last fixes

These put a look for disputes into every commit. `small-drafter` on SQLite, on a fresh machine of the same size, in turns. All six runs exited with 0, and their compared sessions equalled the reference.

| | `861ccf0` | `19b872a` |
| --- | --- | --- |
| Slowest 1% | 21.05, 20.71, 21.49 | 21.42, 21.58, 21.86 |
| Median | 24.48, 23.98, 24.73 | 24.37, 24.51, 24.91 |
| First token, p99 | 1.33, 1.39, 1.20 s | 1.10, 1.07, 1.05 s |
| Longest pause, p99 | 1.51, 1.58, 1.37 s | 1.40, 1.36, 1.31 s |

No cost shows. Nor does a gain: in `861ccf0`'s first two turns the vCPUs waited 9 and 5 s for the host, against at most 2.4 s in the others.

## Not measured

- `workday`, and firms with two servers, where the simulator says that copies cost most.
- `large-models` after `421f7dc`, and the replicated store after `8c8b51c`.
