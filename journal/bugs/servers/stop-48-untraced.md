# STOP-48: the pauses that were seen once

None has been traced. A model tried to repeat each with three firms, where the first sightings mostly had 24. The 32-core machine was shared, at a load of 55 to 130. Each row is one run, so none shows that a cause is gone.

| Seen once | The attempt | Result |
| --- | --- | --- |
| [A pause of 6 s](../../third-figures.md) under `two-servers` | `bench peak --window 40 --seed 1` under those conditions | The longest pause in 548 sessions was 2.5 s. The machine was so starved that the median was 4.5 tokens/s, and 144 rightly queued |
| [A pause of 14.5 s](../../passing-contracts.md) after a kill under `contracts` | `bench contracts --limit 30 --seed 3 --kill firm-00/0` under `long-context` | In 395 sessions, the longest pause at the kill was 2.5 s. One of 5.7 s came 33 s later, and was not traced |
| [Two pauses after a server's return](../../returning-server.md) | `chaos --faults server-kill,server-freeze --sessions 200 --calm 20 --seed 1` under `large-models`, which has the stalls that the earlier attempt lacked | None over 1.3 s in 1,657 sessions |
| [Five sessions that stood](../../outside-check.md) through a coordinator's network faults | `chaos --store postgres --faults coordinator-cut,coordinator-cut-in,coordinator-cut-out --hold 12 --sessions 100 --seed 1` under `two-servers` | None over 2.4 s in 546 sessions. Packet loss was not repeated |
| [Output at a tenth](../../outside-check.md#smaller-runs) on two cores | Two firms on two cores beside three busy loops, and 100 long drafts for 90 s | 32 wrote at about 7.3 tokens/s, and four alone at 9.2. That is more than the two thirds that admission keeps. Output stayed between 210 and 296 tokens/s. [Other runs](../admission/stop-41-gate.md#on-a-crowded-machine) were inconclusive |

## Limits that had been listed with them

| Limit | Now stated in |
| --- | --- |
| A returning server needs 9 s for its copies, and a contract with no copy stood for 79 s | [A firm's server](../../../docs/firms.md#when-a-server-is-lost) |
| Some damage on two store nodes waits for the operator, and a lost site paused streams for 8.9 s | [The replicated store](../../../docs/replicated-store.md) |
| Finding names takes a minute, and comes before the refusal of a text that is too long | [Whole contracts](../../../docs/contracts.md#limits) |
| Ten sessions queued under `two-servers`, and 30 coordinators collapsed | [Performance](../../../docs/performance.md). The second needs dozens of machines, and was not run again |
