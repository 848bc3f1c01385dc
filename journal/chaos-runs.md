# What each fault cost on separate machines

These runs are of the first release's schedulers. [The manual](../docs/chaos.md#pauses) says how a pause is measured.

The figures are from separate virtual machines (AMD EPYC), with real partitions, jumps of the system clock, and power
cuts that drop unflushed writes. The load was `enbanc chaos watch --sessions 400 --seed 3`, judged by `enbanc chaos check`.

| Machines | Cores each | What they ran |
| --- | --- | --- |
| 2, 2 and 3 | 4, 2 and 2 | The coordinators, the gateways and the store |
| 4 | 8 | 24 firms with two servers each, under the reference pass times and stalls. Half are 10 ms away and half 40 ms, with no cap. |
| 1 | 4 | The clients |
| 1 | 4 | For SQLite, the coordinators and gateways together, in place of the first row |

A fault hits a whole machine, which holds one server of 12 firms. For the loss at one firm, a server had a further machine to itself.
Most faults last 6 s, a killed server returns with an empty cache, and a standby lags by being frozen. Each figure is the longest of
one to five trials. No token was lost, changed, repeated or decided without a firm, in 29 million. The first five figures in each row
of servers are from `4ec3504`, with two trials. The rest are from earlier schedulers, in which a firm's servers did not share its sessions.

Longest pause in seconds. Bold is over the goal. With no fault it was 0.8 to 1.7, because the firms stall.

| Role | Goal | `kill` | `freeze` | `cut` | `cut-in` | `cut-out` | `wrong-clock` | `full-disk` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `coordinator` | 3 | 1.2 | 2.1 | 1.9 | 2.6 | 2.2 | 0.8 | |
| `gateway` | 3 | 1.3 | 1.9 | 2.3 | 1.9 | 2.3 | 1.3 | |
| `server` of one firm | 1.5 | 1.4 | 1.0 | 1.1 | 1.1 | 1.2 | not run | not run |
| `server` of 12 firms | 1.5 | 1.2 | **1.6** | 1.2 | 1.3 | 1.3 | 1.1 | not run |
| `standby` | 5 | 1.0 | 1.0 | 1.2 | 1.2 | 1.3 | 1.4 | 1.3 |
| `primary` | 5 | 3.2 | 4.1 | 3.9 | 3.9 | 4.5 | 1.1 | 5.4 |

| Role | Goal | `empty-disk` | `old-disk` | `old-disk-lagging` |
| --- | --- | --- | --- | --- |
| `standby` | 5 | 1.1 | 1.1 | 1.1 |
| `primary` | 5 | 4.5 | 3.2 | 3.6 |

A wrong clock and a full disk have no goal but a pause or a clear refusal. A primary whose disk hangs cost 5.0 s.

| Outage | Goal | Longest pause after its end |
| --- | --- | --- |
| 12 firms are away for 60 s | 3 | 1.7 |
| Every machine loses power, PostgreSQL | resumes unaided | 12.8 |
| Every machine loses power, SQLite | resumes unaided | 9.0 |
| SQLite's disk is full for 15 s | a pause or a clear refusal | 5.0 |

- **Losing one of two servers at 12 firms missed its goal in one trial of ten.** One new session waited 1.56 s for its first token, while
  the remaining servers of two firms stalled three times in a row. Sessions under way waited up to 1.4 s. An earlier run, one small change
  before, also missed once, with 1.9 s. When only one firm lost a server, all ten trials met the goal.
- With one server a firm, a lost coordinator cost up to 2.9 s and a lost gateway 2.1 s.
- The goals are for one fault at a time. A former primary can need 30 s to become a standby, and losing the new primary
  meanwhile [stops the store](../docs/replicated-store.md#limits) until that one returns.
