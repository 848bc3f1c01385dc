# The first release's figures

These were measured for 0.1, with the first scheduler and the trigram drafter. [Performance](../docs/performance.md) has the current ones.

[Benchmarks](../docs/benchmarks.md) defines the workloads and figures, and [local cluster](../docs/local-cluster.md#conditions) the
conditions. A speed is tokens a second for one session.

Unless a section says otherwise, the commit is `4ec3504`, and one virtual machine with 32 AMD EPYC vCPUs, Linux and Python 3.11 ran every node, the link
emulator and the load, with six coordinators and SQLite. Every session compared equalled the reference.

## Against the baseline

`./run bench peak`, at full length and on fresh seeds. The baseline, commit `ef2c1b1`, has lockstep rounds, plain top-K lists and one coordinator, and was run with `--k K`.
Each row is three runs on a quiet machine, though not all on the same one. Columns with one figure give the median of the three.

| Version | Slowest 1% | Median | Total | First token, p99 | Longest pause, p99 | Bytes a token |
| --- | --- | --- | --- | --- | --- | --- |
| Current, `exact` | 21.0, **21.1**, 21.2 | 23.8 | 9,400 | 1.22 s | 1.11 s | 1,880 |
| Baseline, K = 32 | 6.5, 7.0, 6.4 | 8.5 | 3,400 | 1.69 s | 1.04 s | 8,100 |
| Baseline, K = 64 | 5.2, 5.4, 5.3 | 6.9 | 2,700 | 1.77 s | 1.12 s | 14,600 |
| Baseline, K = 320 | 1.9, 2.1, 2.1 | 2.8 | 1,100 | 2.97 s | 1.50 s | 62,000 |

![The slowest 1% and the median on peak, by version](images/peak.png)

The first two versions also took turns on one machine, whose host was short of CPU for two of the three pairs. Both suffer from that, and the ratio holds:

| Pair | Time that the vCPUs waited for the host, in each run | Baseline, K = 32 | Current | Ratio |
| --- | --- | --- | --- | --- |
| 1 | 400 and 1,100 s | 4.9 | 14.7 | 3.0 |
| 2 | 430 and 210 s | 5.4 | 17.6 | 3.3 |
| 3 | 3 and 2 s | 6.5 | 21.1 | 3.3 |

In the current version each firm scores 2.1 tokens for each one committed, 74% of drafted tokens are accepted, 0.14%
of tokens need a follow-up, and 0.4% of the output's 8-grams are repeats. Bytes a token are for `peak`: with fewer
sessions the trees are wider, up to 33,000 bytes a token for one alone.

The firms' stalls are what limits `peak`. A guess made without a stalled firm is sometimes wrong, and a short clause's last commit
waits for that firm. [The journal](rounds.md#where-a-round-goes) has the profile of a round.

## Other cases

Each figure is one run. Those with short windows differ by about 1 token/s.

| `./run bench ...` | Window | Slowest 1% | Median | First token, p99 |
| --- | --- | --- | --- | --- |
| `peak --up '--servers-per-firm 2'` | 90 s | 26.1, 25.9, 25.6 | 28.8, 28.6, 28.4 | 0.70, 0.72, 0.70 s |
| `peak --up '--drafter public'` | 90 s | 23.8 | 26.8 | 1.4 s |
| `single`, 21 sessions | 90 s | 52.9 | 75.3 | 0.83 s |
| `all-hands` | 90 s | 6.6 | 7.7 | 23 s |
| `peak --conditions 96-firms` | 90 s | 14.5 | 16.2 | 1.6 s |
| `peak --conditions old-accelerator` | 90 s | 7.7 | 9.9 | 19 s |
| `peak --conditions uneven-weights` | 40 s | 20.8 | 22.9 | 1.6 s |
| `peak --conditions thin-link` | 40 s | 20.9 | 23.5 | 1.1 s |
| `peak --conditions heavy-staller` | 40 s | 18.2 | 20.4 | 1.3 s |
| `peak --conditions timed-stalls` | 40 s | 19.9 | 22.7 | 1.8 s |
| `bursts` | 40 s | 16.8 | 26.3 | 5.0 s |
| `low-temperature` | 40 s | 24.2 | 26.8 | 1.6 s |
| `short-clauses` | 40 s | 8.2 | 11.2 | 2.8 s |
| `long-precedents` | 40 s | 9.4 | 12.0 | 16 s |

- With two servers a firm, a first token is slow only when both stall at once. A run has a few such moments, so its p99 varies by about 0.1 s, and shorter runs have shown up to 0.86 s.
- `--drafter public` drafts with the public 4-gram, of which 85% of guesses are accepted. It is as large as the firms' shared base,
  which a real drafter would not be, so every other figure uses the trigram.
- In `all-hands`, `old-accelerator` and `long-precedents`, reading the first prompts alone takes each firm 12 s or
  more of injected time. Sessions with much to write wait longest for it, and they count.
- `short-clauses` and `long-precedents` have about ten tokens of prompt for each one written, so the firms spend most of their time reading.
  Sessions share no cached prompt, since a quick answer would tell one lawyer what another is drafting.
- With 96 firms the workers used 19 of the 32 vCPUs, so that row partly measures this machine.
- The store makes no difference to the speed. At `0f9ca85`, one 35 s run of the same seed gave 19.3 on SQLite and 19.4 on PostgreSQL.

## On separate machines

These runs are of commit `4ec3504`. They use [`prepare` and `up --host`](../docs/local-cluster.md#several-machines), with delays and caps set in the network and no link
emulator. Passes and stalls are as the conditions say.

| Role | Machines | vCPUs each |
| --- | --- | --- |
| 24 firms | 24 | 4 |
| Coordinators, at most two on a machine | 4 | 4 |
| PostgreSQL | 3 | 2 |
| Gateway, and the load | 1 each | 4 |

All are virtual machines, whose speeds can differ. There were two such sets: one ran the first eight rows below, and the other the rest. Their traffic goes through tunnels, which
use their own processors, in packets of up to 60,000 bytes, and no loss is injected. So TCP's slow start costs less than on a real WAN.
Round trips measured 10.5 to 40.6 ms. On the second set, bulk uploads measured 98 Mbit/s for a firm and about 1,030 Mbit/s for all together.

Each row is one full-length run on a fresh seed, and no run of this commit is left out. In each, the 50 sessions compared equalled the reference.

| Case | Coordinators | Slowest 1% | Median | Total | First token, p99 | Longest pause, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `peak` | 6 | **22.3** | 25.1 | 10,000 | 1.39 s | 1.38 s |
| `peak` | 6 | **22.0** | 24.6 | 9,800 | 1.27 s | 1.22 s |
| `peak` | 6 | **21.9** | 24.5 | 9,700 | 1.53 s | 1.29 s |
| `peak`, two servers a firm | 6 | 26.0 | 29.1 | 11,400 | 0.78 s | 1.10 s |
| `peak`, two servers a firm | 6 | 26.0 | 29.1 | 11,400 | 0.61 s | 0.91 s |
| `peak`, two servers a firm | 6 | 25.7 | 28.6 | 11,200 | 0.75 s | 1.01 s |
| `peak`, two servers a firm | 6 | 25.9 | 28.7 | 11,400 | 0.73 s | 0.94 s |
| `peak`, two servers a firm | 6 | 25.6 | 28.5 | 11,300 | 0.62 s | 0.97 s |
| `all-hands` | 8 | 6.7 | 7.9 | 24,800 | 22 s | 2.33 s |
| `peak`, `96-firms` | 8 | 18.5 | 20.6 | 8,200 | 1.50 s | 1.11 s |
| `peak`, `old-accelerator` | 8 | 8.5 | 10.2 | 4,200 | 15 s | 1.88 s |
| `peak` | 3 | 21.1 | 23.2 | 9,100 | 1.40 s | 1.25 s |
| `peak`, one coordinator killed 30 s into the window and left dead | 3 | 20.6 | 22.8 | 8,900 | 1.31 s | 1.33 s |

- With two servers a firm, the first token's p99 over all 14,400 sessions of the five runs is 0.71 s.
- A firm's two servers share its machine. With 96 firms each machine ran four, which shared its round trip and its 100 Mbit/s.
- In the first three rows the coordinators used 1.7 to 1.9 cores, or 5,200 to 6,000 tokens/s a core, and a token cost 1,970 bytes. The gateway used 0.25 cores,
  the store 1.0 and each firm 0.33.
- In `all-hands` the gateway, which is one process, used 0.7 of a core.

### Long outputs

A workload file ran `long-outputs` for 300 s with six coordinators, except that each lane's first request had a random length. So sessions were at different
positions at any moment. The mean time for a token:

| Tokens | 100 to 1,000 | 1,000 to 2,000 | 2,000 to 3,000 | 3,000 to 4,000 |
| --- | --- | --- | --- | --- |
| Milliseconds | 35.9 | 36.2 | 36.9 | 36.5 |

### Throughput against coordinators

![Total tokens a second with 1, 2, 4 and 8 coordinators](images/coordinators.png)

Each point is one short run: `--window 20 --limit 0`, after 12 s of warm-up for `peak` and 20 s for `all-hands`. One coordinator uses a whole core in `all-hands`,
and eight were no faster than four. So short a window falls while the firms are still reading the first prompts, which is why it gives less than the full-length run above.

### Memory over 46 minutes

`peak --window 2760` served 64,300 sessions on a smaller set: eight firms on each of three machines, 15, 25 and 35 ms away with no caps, and four coordinators on the gateway's machine.
Its slowest 1% was 21.7, its median 24.6, and the p99 of the first token and of the longest pause were both 1.31 s. Megabytes, as the mean over a role, of private memory except in the last row:

| Minutes | 0 | 6 to 15 | 16 to 25 | 26 to 35 | 36 to 45 |
| --- | --- | --- | --- | --- | --- |
| A firm's server | 116 | 120 | 120 | 123 | 124 |
| A coordinator | 176 | 188 | 189 | 189 | 191 |
| The gateway | 88 | 96 | 95 | 97 | 97 |
| A store node, without etcd | 157 | 160 | 160 | 160 | 160 |
| Its etcd | 29 | 35 | 38 | 40 | 41 |
| Its PostgreSQL's shared memory | 27 | 81 | 82 | 82 | 82 |

A coordinator moves between 183 and 204 MB with its work. A firm's server rose by 5 MB between minutes 21 and 32, and was level before and after. etcd rose until minute 42 and then fell by 3 MB.

## Sizing

What `peak` used at 9,400 tokens/s with 24 firms. A real model's compute replaces the worker's row. [Memory](#memory-over-46-minutes) is above.

| Role | CPU cores | As load grows |
| --- | --- | --- |
| Coordinators, six | 1.8 in all | 5,200 tokens/s a core, and 9,000 in `all-hands` |
| Gateway | 0.3 | 0.8 cores for 3,000 streams |
| SQLite | 0.2 | 0.6 cores in `all-hands` |
| A firm's server, with a stand-in | 0.3 | Scores 20,000 tokens/s, besides reading prompts |
| Network | | 140 Mbit/s into the coordinators, 6 from each firm |

Run several coordinators even when one has CPU to spare, since its work on a round delays that round.

## The demo

On 32 cores at commit `d8996bf`, `./run demo` streamed its first token after 35 s with empty caches, the install aside, and after 6 s
on a later start. The cluster took 3.7 GB, counting shared pages once. Held to two cores, a later start took 21 s at `ef2c1b1`.

## The client and the page

These are from 3373c71.

Medians of five, in milliseconds, on loopback with 24 firms and SQLite, on a 32-core AMD EPYC that was busy with
other work. The sessions were written straight to the store, with contract text and 200 matters. The draft's
servers change at every token, which is the worst case. Page times are taken inside headless Chromium.

| | 10 sessions, 100 tokens | 10,000 sessions, 4,000 tokens |
| --- | --- | --- |
| `history()`, to the end | 4 | 599 |
| `stream()` of the whole draft | 5 | 5 |
| `provenance()` | 9 | 112 |
| `export()` | 86 | 141 |
| The page: a reload, until the history shows | 246 | 374 |
| The page: opening the draft with its provenance | 88 | 116 |
| The page: selecting the whole draft | 24 | 20 |

## The API

These are from c958f52.

Medians of nine requests over loopback to a cluster on SQLite, on a shared 32-core AMD EPYC machine.

| Request | A history of 10 sessions | Of 10,000 |
| --- | --- | --- |
| The first page | 3 ms | 7 ms |
| The last page | 1 ms | 5 ms |
| A session of 4,000 tokens | 3 ms | 4 ms |
| Resuming it at token 2,000 | 3 ms | 4 ms |
