# The price of a node, and who gets the trees in overload

This describes the first scheduler. [planner.md](planner.md), [overlap.md](overlap.md) and [learnt-odds.md](learnt-odds.md) tell what replaced it.

Real runs here are single, on one 32-vCPU machine with six coordinators, and with windows of 20 to 35 s unless they say otherwise. They differ by about 3% in total
tokens/s. Speeds are tokens/s.

## The problem

Workers used to quote how much one more token delayed their pass, and the bar was 2.2 times what that delay cost. With 96 firms the slowest 1% had 7 to 8.6, and we had put that down to the machine's CPUs.
The counters said otherwise: 3.6 nodes for each token, more than at the ordinary peak, and 1.5 rounds a second. The scheduler thought that nodes were cheap. The quote left out the
upload, which needs 165 ms a round through the shared 1 Gbit/s, and the coordinator's own time. The factor 2.2 had been standing in for those at 24 firms.

## A price with no model of the hardware

A round takes `F + c n` for n nodes and yields `T(n)` tokens. Speed is highest where the last node's probability is `(T / n) * c n / (F + c n)`. Both factors can be measured at the coordinator
without knowing c: the tokens that a node yields, and the share of a round that is not fixed. At the peak that gives 0.43 * 0.45 = 0.19, which is what we had tuned by hand. The quote left the protocol.

| 96 firms | Nodes a token | Rounds a second | Slowest 1% | Median |
| --- | --- | --- | --- | --- |
| Workers' quotes (497059a) | 3.6 | 1.5 | 7.0 | 8.8 |
| The rounds themselves (e86ea4f) | 2.1 | 3.0 | 7.4 | 9.6 |
| And F from each server's answer to its snapshot, and turns (8bcd120) | 1.7 | 5.9 | 11.6 | 14.4 |

Between the last commit before this work and 04584fd, which includes [the new odds](odds.md) and [rounds](rounds.md), conditions that we had not tuned on gained most: a thin link went from 11.5 to 18.3 and a heavy staller from
10.9 to 16.8. Those earlier runs had three coordinators, which probably explains about 2 of each gain.

### Two ways in which it failed

- **F was first the fastest round seen.** On `all-hands` no round is ever light, so F came out at about twice its value and turns never began. A worker now answers even an empty snapshot. A coordinator that
  restarts under load still overestimated F. Worse, F differed between coordinators by luck ([slowest.md](slowest.md)), so the servers now report it (611a811).
- **Returning servers made rounds look free.** On separate machines, twelve servers coming back one after another paused new sessions for up to 2.8 s. A simulation in which they came back together showed
  only a blip in the number of nodes, and that was the clue. Each snapshot cut a round short, the measured load fell to nothing, and the next trees were 13 times their size in a test. Such rounds no longer count (bf9480f).
  We had also dropped the floor under the price as no longer needed. It is back.

## all-hands

3,000 lanes join within 10 s, and their prompts take each firm 15 s to read. In every run the slowest 1% were the 100-token sessions of those first seconds; later ones were above 6 once turns worked.

| Step | Total | Slowest 1% |
| --- | --- | --- |
| Before (46e7617) | 20,800 | 4.7 |
| Limit the *average* bar, not each one; all had sat at the limit, so nobody could be helped (497059a) | 21,400 | 4.7 |
| Two groups take turns (8bcd120) | 24,700 | 5.0 |
| Aim higher while prompts queue (77cbe41; a full-length run gave 5.8) | 24,200 | 5.5 |
| Prompts wait by the root of their output's length, and bars from 0.005 to 0.85 with haste up to 2.5 (60 s) | 21,800 | 5.8 |
| **The same order of prompts, bars up to 0.72 and haste up to 2 (bf9480f; full length)** | **24,500** | **6.25** |

- We thought that those sessions were slow because their prompts waited. Many had their first token within a second and still took 20 s. The scheduler had equalised them with the speed *of that moment*. Long sessions recover afterwards
  and short ones cannot, hence the higher aim.
- Wider bars help the laggards and cost everybody. At a bar of 0.85 a session gets little more than one token a round, and the fixed 20 ms of a pass is then paid more often for the same text.
- The price is a first token that comes late for long outputs in such a rush: p99 21 s, where it was 11 to 14.

[slowest.md](slowest.md) tells what replaced this sharing. What remains is the firms' own time. Each token costs 1.25 of reading and 1.45 of scoring at 10 microseconds, and ten passes a second cost 20% more. The servers are about 85% busy, so even perfect sharing gives little over 8.
