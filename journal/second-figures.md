# The second release's figures

These were measured for `5b9b6e0`, before homes and timed drafters. [Performance](../docs/performance.md) has the current ones.

[Benchmarks](../docs/benchmarks.md) defines the workloads and figures, and [local cluster](../docs/local-cluster.md#conditions) the conditions: 24 firms that
stall at random. A speed is tokens a second for one session. Every run has a fresh seed, cold caches, six coordinators and the distilled drafter,
unless its row says otherwise. In each run 20 to 50 sessions were compared with the reference, and none differed.

The [distilled drafter](../docs/drafter.md) guesses 96% of the stand-ins' tokens, because both are n-grams. We then took 85 to 87% for a real base model's figure, which was too high.

## On one machine

One virtual machine with 32 AMD EPYC vCPUs, Linux and Python 3.11 ran every node, the link emulator and the load, with SQLite. This version took turns with
0.1, which is commit `34a7c3e` with today's workloads added (`05a12e8`). A cell lists each run, or gives their median.

| `./run bench ...` | Commit | Window | Slowest 1% | In 0.1 | Median | First token, p99 | Longest pause, p99 | Bytes a token |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | `67793fc` | 90 s | 35.6, 36.1, 35.3 | 21.1, 21.7, 22.1 | 44.6 | 1.19, 1.15, 1.20 s | 1.73 s | 1,790 |
| `peak --blind` | `bb468fe` | 60 s | 30.8, 29.6, 27.9 | 17.7, 17.2, 17.9 | 42.8 | 1.17, 1.16, 1.32 s | 1.82 s | 2,020 |
| `peak --up '--servers-per-firm 2'` | `bb468fe` | 60 s | 46.1, 47.4, 46.1 | 26.4, 26.0, 26.0 | 58.0 | 0.86, 0.85, 0.74 s | 1.11 s | 1,550 |

One more run of `peak`, of `c90fc53` on another such machine, gave 35.7, with a median of 44.0.

These are single runs of `61ac184` on such a machine, with a window of 60 s, or 90 s for `all-hands`:

| Case | Slowest 1% | Median | First token, p99 | Longest pause, p99 |
| --- | --- | --- | --- | --- |
| `peak --blind` | 28.6 | 41.4 | 1.18 s | 1.57 s |
| `peak`, two servers a firm | 47.0 | 58.1 | 0.89 s | 1.21 s |
| `peak`, `no-stalls` | 59.3 | 75.9 | 0.40 s | 0.34 s |
| `peak`, `--drafter trigram` | 22.6 | 25.1 | 1.06 s | 1.85 s |
| `workday` | 19.4 | 35.7 | 1.49 s | 1.92 s |
| `workday` in 0.1, on a host that was a little short of CPU | 7.3 | 11.3 | 2.02 s | 1.87 s |
| `workday --publish` | 20.5 | 40.8 | 1.18 s | 1.42 s |
| `all-hands` | 8.2 | 11.8 | 18 s | 1.79 s |

On `peak` the cluster writes 17,500 tokens a second. Each firm scores 2.05 tokens and reads 1.05 for each one committed, a tenth of the prompt tokens are reused, and
0.4% of the output's 8-grams are repeats.

Two figures are worse than in 0.1. On `peak` the longest pause had a p99 of 1.1 to 1.4 s there, against 1.7 to 2.2 s now. With two servers the first token's p99 was 0.62 to 0.73 s.

### Against the alternatives

| On `peak` | Slowest 1% | Method |
| --- | --- | --- |
| Lockstep rounds, plain top-32 lists, the trigram and one coordinator (`ef2c1b1`) | 6.5, 7.0, 6.4 | Measured on such a machine, not in turns with this version |
| Lockstep rounds with today's drafter and lists, at its best chain length | 21.0 | Simulated, where the planner gives 37.7 |

## On separate machines

These runs use [`prepare` and `up --host`](../docs/local-cluster.md#several-machines), with delays and caps set in the network and no link emulator.

| Role | Machines | vCPUs each |
| --- | --- | --- |
| 24 firms | 24 | 4 |
| Coordinators, two on a machine | 3 | 4 |
| PostgreSQL | 3 | 2 |
| Gateway, and the load | 1 each | 4 |

All are virtual machines, whose speeds can differ. Their traffic goes through tunnels in packets of up to 60,000 bytes, and no loss is injected, so TCP's slow start costs less
than on a real WAN. Round trips measured 9.9 to 41.0 ms to the firms and about 2 ms among the rest. Uploads measured 100 Mbit/s for a firm and about 1,020 Mbit/s for all together.
A firm's two servers share its machine.

| Case | Commit | Slowest 1% | Median | First token, p99 |
| --- | --- | --- | --- | --- |
| `peak` | `9fb75d1` | 33.3, 32.2, 30.5 | 40.4 | 1.28, 1.29, 1.49 s |
| `peak` | `90f4a4a` | 32.0 | 40.5 | 1.39 s |
| `peak --blind` | `9fb75d1` | 26.9, 27.5, 26.9 | 39.6 | 1.34, 1.34, 1.28 s |
| `peak`, two servers a firm | `9fb75d1` | 40.3, 40.3, 41.7 | 50.3 | 0.88, 0.98, 0.84 s |
| `peak`, `no-stalls` | `8268197` | 53.7 | 67.7 | 0.63 s |
| `peak`, `--drafter public` (85% accepted) | `8268197` | 23.1 | 26.6 | 1.23 s |
| `peak`, `--drafter trigram` (74% accepted) | `8268197` | 19.8 | 23.1 | 1.19 s |
| `workday` | `da6359c` | 17.6, 17.4 | 33.2, 34.0 | 1.50, 1.52 s |
| `workday --publish` | `9fb75d1` | 16.7 | 35.7 | 1.64 s |
| `all-hands` | `9fb75d1` | 8.3 | 10.0 | 22 s |
| `all-hands --publish` | `4ccd876` | 9.2 | 12.1 | 8.9 s |
| `single`, 40 sessions | `8268197` | 63 | 194 | 0.92 s |

The rows below have a window of 40 s. The commit is `90f4a4a` for the first two and `4ccd876` for the rest. The figures of 0.1 are from one machine, or from separate ones where marked †.

| Case | Slowest 1% | In 0.1 | Median | First token, p99 | Longest pause, p99 |
| --- | --- | --- | --- | --- | --- |
| `peak`, `96-firms`, four firms on a machine | **7.8, 4.8** | 18.5 † | 23.7, 14.5 | 11, 12 s | 13, 23 s |
| `peak`, `uneven-weights` | 24.6 | 20.8 | 30.8 | 1.34 s | 1.45 s |
| The same, with the heaviest firm 150 ms away | 18.6 | | 22.0 | 1.31 s | 1.68 s |
| `peak`, `thin-link` | **17.0** | 20.9 | 27.0 | 3.6 s | 7.0 s |
| `peak`, `heavy-staller` | 22.0 | 18.2 | 27.3 | 1.34 s | 1.82 s |
| `peak`, `timed-stalls` | 29.9 | 19.9 | 36.7 | 1.80 s | 2.41 s |
| `peak`, `old-accelerator` | 10.3 | 8.5 † | 13.9 | 16 s | 3.09 s |
| `bursts` | 21.6 | 16.8 | 35.7 | 5.3 s | 1.49 s |
| `low-temperature` | 42.8 | 24.2 | 61.1 | 1.57 s | 1.72 s |
| `short-clauses` | 8.4 | 8.2 | 14.5 | 3.0 s | 1.38 s |
| `long-precedents` | 12.6 | 9.4 | 16.7 | 14 s | 1.41 s |

- With 96 firms, coordinators take sessions from one another although nothing has failed, and the moves overload them. The text stays right. [The journal](ownership.md#a-coordinator-that-has-the-store-but-not-a-firm) has what is known.
- Coordinators do not even out their speeds. In an earlier run of `uneven-weights`, the host gave one coordinator machine too little CPU, a quarter of the sessions were slow, and the slowest 1% was 16.3.
- With the trigram, 0.1 gave 22 on such machines and 21 to 22 on one. So the gain on `peak` needs a good drafter; with the trigram there is none to speak of.
- The drafter is distilled from the equal blend. It guesses 89% under `uneven-weights` and 91% under `heavy-staller`.
- `workday` reuses 55% of its prompt tokens, and 66% with `--publish`.
- In `all-hands`, reading the first prompts alone takes each firm 12 s or more of injected time.

## The simulator and the roofline

The roofline is the mean speed that the pass times, round trips, stalls and the drafter's misses allow if no program loses any time. The slowest 1% cannot be faster than the mean.
[`enbanc simulate`](../docs/scheduling.md#trying-a-change) prints it, with an account of a server's time for each token that a session gets.

| Case | Roofline | Simulated median | Simulated slowest 1% | Scoring | Reading | Wasted drafts | Passes' fixed time | Stalls | Waiting | Sum, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | 66 | 47.2 | 37.7 | 4.0 | 4.3 | 4.5 | 4.8 | 1.1 | 3.1 | 21.8 |
| `peak --blind` | 67 | 43.8 | 31.3 | 4.0 | 4.1 | 6.5 | 4.6 | 1.1 | 3.2 | 23.6 |
| Two servers a firm | 92 | 66.0 | 52.4 | 2.0 | 5.7 | 1.9 | 3.4 | 0.8 | 2.0 | 15.9 |
| `no-stalls` | 82 | 82.8 | 63.0 | 4.0 | 4.3 | 1.1 | 3.3 | 0 | 0.4 | 13.1 |
| `workday` | 57 | 38.9 | 21.3 | 4.0 | 7.7 | 5.9 | 4.6 | 1.0 | 3.0 | 26.3 |
| `all-hands` | 14 | 12.5 | 10.5 | 30.0 | 32.2 | 4.1 | 7.2 | 1.6 | 2.3 | 77.5 |
| `workday`, no cache | 38 | 31.1 | 16.6 | | | | | | | |
| `--drafter public` | 42 | 32.5 | 28.1 | | | | | | | |
| `--drafter trigram` | 32 | 26.6 | 23.5 | | | | | | | |
| `single` | 179 | 197 | 87 | | | | | | | |

The simulator is optimistic. Its slowest 1% is 6% above one machine's on `peak`, blind or not, 10% on `workday`, 14% with two servers and 28% on `all-hands`. It is 15 to 40% above that of the separate machines.
The roofline is an estimate, which charges every wrong guess in full although a wide tree hedges some. That is why `single` passes it. A median can also pass it, since short sessions are many and fast.

On `peak` the measured median is two thirds of the roofline. The gap is mostly wasted drafts and waiting, which stalls cause: without them those two shrink from 7.6 ms to 1.5.

## Sizing

What `peak` used on one machine, at 17,500 tokens/s with 24 firms. A real model's compute replaces the workers' row.

| Role | CPU cores |
| --- | --- |
| Coordinators, six | 2.3 in all, or 7,600 tokens/s a core |
| Gateway | 0.33 |
| Store, SQLite | 0.23 |
| A firm's server | 0.53 |

PostgreSQL's primary needs more than that: it kept a machine of two vCPUs about 90% busy in some runs. [Fair shares](fair-shares.md#the-benchmark-summed-up) has the gateway's memory.
