# Figures up to 0.4.0

Runs of 0.3.0 and of the way to 0.4.0. [Performance](../docs/performance.md) has the conditions and today's figures.

| Case | Source | Slowest 1% | 0.3.0 | Median | First token, p99 | Longest pause, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `peak`, `large-models` | `249c51a` | 20.14, 20.35, 20.11 | 15.45, 15.47, 15.82, in an earlier series | 23.01, 22.97, 22.94 | 1.22, 1.29, 1.16 s | 1.07, 1.05, 1.04 s |
| `peak`, `second-drafter`, in turn with that row | `249c51a` | 21.85, 22.46, 22.06 | | 25.51, 25.84, 25.42 | 1.33, 1.22, 1.28 s | 1.00, 0.99, 1.06 s |
| `peak`, `two-servers` | `9c9989d` | 14.34, 14.13, 13.98 | 8.56, 8.42, 8.27 | 16.14, 16.02, 15.97 | 3.09, 2.15, 1.78 s | 1.35, 1.31, 1.46 s |
| `workday`, `large-models`, windows of 90 s | `e3bc456` | 13.15, 13.15, 13.48 | 5.83, 6.02, 5.88 | 19.35, 19.72, 19.65 | 1.93, 1.76, 1.78 s | 1.08, 1.17, 1.08 s |

The next series came before [the meter's mend](bad-runs.md). The source is `bca28454`, and `workday` had windows of 90 s.

| Case | Slowest 1% | 0.3.0 | Median | First token, p99 | Longest pause, p99 | Read for each written |
| --- | --- | --- | --- | --- | --- | --- |
| `peak`, `large-models` | 19.97, 19.94, 20.04 | 3.61 (starved host), 15.24, 15.37 | 22.67, 22.56, 22.73 | 1.16, 1.19, 1.21 s | 0.99, 1.06, 1.09 s | 1.3 |
| `peak`, `two-servers` | 14.58, 12.27, 13.66 | 8.56, 8.42, 8.27, in an earlier series | 16.13, 15.44, 15.93 | 1.71, 2.12, 1.75 s | 1.41, 5.96, 1.44 s | 1.2 |
| `workday`, `large-models` | 11.29, 12.23, 12.86 | 5.70 (starved host), 6.08, 5.84 | 18.47, 18.51, 19.60 | 2.45, 2.42, 1.78 s | 2.01, 1.21, 1.09 s | 2.2 to 2.3 |

The host was a little busy during the second runs. In the first of `workday`, 40 sessions queued.

The opening rush counts for more in a window of 40 s than in the default 90. In one such window at `249c51a`, `workday` gave 12.96 and a median of 19.09.
With networks of 10, 5 and 0 Gbit/s inside the firms, the slowest 1% of `peak` under `large-models` was 17.6 (on a busy host), 17.3 and 16.0, in single runs of `bb60af4`. [The journal](overload.md#past-capacity-with-24-firms) has the figures past capacity, and for batches.

These are single runs of `dc94486`, on a machine of that size whose host was shared:

| `peak` | Slowest 1% | Median | First token, p99 | Longest pause, p99 |
| --- | --- | --- | --- | --- |
| `small-drafter` | 21.79 | 25.61 | 1.23 s | 1.26 s |
| `large-models`, with the replicated store on the same cores | 16.43 | 18.69 | 1.27 s | 1.07 s |

A firm whose servers are not [linked](../docs/firms.md) reads as much as in 0.3.0.

The commits `857e555`, `7730706`, `265b4ed`, `13ae7f9`, `21aabf8`, `085d57b` and `c827171` are not in this repository's history. Their work is commit `04c607f`.

## On one machine

These runs were not repeated. A machine of the same size ran every node, with SQLite. The source is `857e555`, and the two commits of a row took turns.
Windows were 40 s. Each speed in the first two columns is one run; the last two are the middle run's.

| `./run bench peak ...` | Slowest 1% | Before | Median | First token, p99 |
| --- | --- | --- | --- | --- |
| `--conditions old-accelerator`, `public`, four servers | 20.9, 21.1, 20.9 | 9.0, 8.5, 9.0 (`5b9b6e0`) | 24.9 | 1.33 s |
| `--up '--drafter public'`, at `7730706` | 25.9, 24.9, 25.5 | 24.2, 25.7, 24.5 (`5b9b6e0`) | 29.8 | 1.09 s |

A second such machine ran the rest. Its workers needed about two thirds of the processor time, which is worth several percent.

| `./run bench peak ...` | Slowest 1% | `5b9b6e0` | Median | First token, p99 |
| --- | --- | --- | --- | --- |
| `--conditions large-models`, with `workday` in place of `peak` | 10.9 | | 18.0 | 2.06 s |
| `--conditions full-drafter` | 21.5 | | 25.3 | 1.03 s |
| No drafter and no copying | 12.9 | | 14.4 | 1.01 s |
| `--conditions old-accelerator`, `public`, half of the firms at four servers and half at three | 19.6 | | 23.2 | 1.58 s |
| The same, three servers | 19.1 | | 22.6 | 1.72 s |
| The same, two servers | 14.5 | | 18.2 | 2.23 s |
| The same, one server | 8.7 | | 11.5 | 6.35 s |
| The default drafter | 36.4 | 34.9 | 45.3 | 1.35 s |
| The same, two servers a firm | 48.1, 49.9 | **50.6, 50.8** | 61.3, 63.5 | 0.80, 0.65 s |
| Firm 11 alone at 60 µs, 200 lanes, `public`, windows of 90 s | 24.9, 24.9, 26.0 | | 31.8 | 1.92 s |
| `--conditions thin-link`, `trigram` | 22.9, 22.8, 22.4 | | 25.9 | 1.08 s |

With the slow firm the first token's p99 reached 2.12 s, and 2.22 s in a window of 40 s, where the opening rush counts for more.
On `workday` a firm with four servers read 2.51 tokens for each one written, against 2.06 with one server and the same seed.
The machine matters. While other work shared the second one, `large-models` gave 13.1 and `thin-link` 21.3, both shortly before `857e555`.

At an equal drafter (`public`), lockstep rounds give the slowest 1% 11.7 with chains of 8, and 10.3 with chains of 4. Those are simulated, and the simulator runs high.

## On separate machines

These runs were not repeated either. They use [`prepare` and `up --host`](../docs/local-cluster.md), with delays and caps set in the network and no link emulator. The firms, the coordinators, three PostgreSQL nodes, the gateways
and the load had virtual machines of 4 to 8 vCPUs. Their traffic went through tunnels in packets of up to 60,000 bytes with no loss, so TCP's slow start costs less than on a real WAN. Windows were 30 to 90 s.

| Case | Commit | Slowest 1% | Median | First token, p99 |
| --- | --- | --- | --- | --- |
| `all-hands`, `public`, four servers, 16 coordinators, 6 gateways | `265b4ed` | 16.5 | 19.3 | 1.45 s |
| The same, 32 coordinators | `265b4ed` | 16.3 | 19.6 | 1.76 s |
| `peak`, `old-accelerator`, `public`, four servers, no cap on ingress | `857e555` | 21.1 | 25.8 | 1.35 s |
| `peak`, `public`, one server | `265b4ed` | 25.9 | 30.7 | 1.17 s |
| The same | `5b9b6e0` | 25.8 | 30.2 | 1.36 s |
| `peak`, `96-firms`, four firms on a machine | `13ae7f9` | 24.0, 25.5, 25.4 | | |

[A firm's server](../docs/firms.md) has the pauses for a lost server, and [the journal](ownership.md#measured) those for coordinators' faults.

## Limits at 60,600 tokens/s

For `all-hands` with four servers and 32 coordinators, each part's limit follows from what it used at 60,600 tokens/s:

| Part | Used | Full at, in tokens/s |
| --- | --- | --- |
| PostgreSQL's primary | 4.4 of 5 cores | 69,000 on 5 cores |
| Ingress | 740 of 1,000 Mbit/s | 82,000 |
| Gateways, 6 | 0.72 of a core each | 14,000 for each |
| A firm's servers | 0.67 s of injected time a second | 90,000, and more with longer passes |
| Coordinators | 0.59 of a core each | Half as many gave 59,100 |
| A firm's link | 31 of 100 Mbit/s | 195,000 |

## Sizing

What 0.3.0 used, as medians of the three: `large-models` at 7,300 tokens/s with 96 servers, and `small-drafter` at 10,200 with 24. A real model's compute replaces the last two rows.

| Role | Cores, `large-models` | Cores, `small-drafter` |
| --- | --- | --- |
| Coordinators, six | 4.0 | 3.0 |
| Gateway | 0.4 | 0.3 |
| Store, SQLite | 0.4 | 0.2 |
| Drafters, six | 2.2 | 4.2 |
| A firm's server | 0.14 | 0.49 |

[Heavy users](../docs/heavy-users.md) has the gateway's memory.

## Real drafters

On three such firms, at `073769e` on a busy machine, one session got 5.3 to 6.9 tokens/s with no guesses, 9.9 to 10.9 by copying alone, 8.9 to 11.4 with the 4-gram too, and 7.7 to 11.0 with a tuned network.
With 16 sessions the firms' arithmetic is the limit. On two such firms and open text, copying, the 4-gram or a useless network gave [0.96 to 1.07 of the speed with no guesses](drafting-ahead.md#can-a-drafter-cost-speed),
on a new coordinator too (`21aabf8` and `085d57b`; 36 pairs, side by side on a busy machine). At `c827171` the base model gave 1.13 to 1.32, and copying in a revision 1.09 to 1.31.
