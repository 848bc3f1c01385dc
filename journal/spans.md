# Keeping a coordinator to a few groups of servers

Speeds are the slowest 1% and the median, in tokens/s, with the `public` drafter and four servers a firm.

## The problem

`all-hands` wrote 47,000 tokens/s with 12, 18 or 24 coordinators, each at 0.8 to 0.95 of a core. Every one wrote to all 96 servers in each batch and heard from them all, so a coordinator with half the
sessions had as many answers. Each session's tags also went to 96 servers, of which 24 held it.

## The design

[Positions](homes.md#lining-homes-up) already lined sessions up in groups. The coordinators now divide the positions into *spans*, and a gateway sends a session to one whose span has its tag's position (bd222c8).

| Choice | Why |
| --- | --- |
| A span is as wide as its coordinator's share of the sessions | With equal spans, a lagging coordinator's group would be short of sessions, and the others would have to spill into it. Rejected on paper. |
| Each coordinator works out its own, from the store | Gateways only read it in the status, so they need not agree. A wrong span costs only time. |
| The gateway computes the cache's own tag | A hash of the first 128 tokens would need no catalogue, but would send all of a lawyer's drafts from one published template to one group, and so hint at their author. |
| A server that holds no session is sent nothing (df74c57) | Its load then comes in its reports. Tags travel with the work that opens a session. |
| A policy compares only the servers in use | Idle ones never lag, and would make all the others look slow. |

## The first version did almost nothing

It let a session leave the span whenever another group had 12% less load. On separate machines each coordinator still heard every server 8 times a second. One session is enough to keep 24 links busy, and there were four leaks:

- The load of other groups is half a second old. While 300 sessions arrive a second, they always look emptier.
- A long prompt's loyalty outweighed the 12%.
- The rebalancing of lopsided firms acted on the same stale counts.
- The one session in a hundred that is scored twice went to a random other group, at all 24 firms.

Since the spans even out the groups by construction, a count of sessions is now no reason to leave one (896b79f). Firms take turns at the check, a fifth of them checking one session in twenty at the next server.
A tenth checking one in ten would add fewer links, but by a sum 7% to that server's load, and the slowest server sets the pace.

## Measured

`all-hands` on separate machines, one run each, with a window of 40 or 45 s. The machines' speeds differ by up to two times, and the last two rows had other machines, with more cores for the coordinators and six gateways.

| Version | Coordinators | Speeds | Total | Answers a second | Loop lag |
| --- | --- | --- | --- | --- | --- |
| 2be1e85 | 18 | 12.2, 15.5 | 47,400 | | 20 to 30 ms |
| The first version, as b111672 | 16 | 11.9, 16.5 | 51,400 | 12,600 | 22 to 38 ms |
| The same, with no spilling and no checks at all | 16 | 12.0, 17.1 | 53,900 | 7,600 | 16 to 31 ms |
| 265b4ed | 16 | **16.5**, 19.3 | 59,100 | 6,700 | 10 to 15 ms |
| 265b4ed | 32 | 16.3, **19.6** | 60,600 | 13,600 | 3 to 5 ms |

So spans are worth about a tenth of the median. They did not move the slowest 1% in those runs, where one machine's coordinators gave 14 to 16 and most others 17 to 20.
265b4ed also has the later changes to planning and to handing over from a slow machine, and we did not separate those from the rest.

We expected twice the coordinators to give 15%, and they gave 2%. A server then has twice the mirrors, and its injected time is already two thirds of each second. Ingress is at 740 of 1,000 Mbit/s.
Coordinators are no longer the limit.

Simulated with 8 firms of large servers on bc84486, one seed each. The simulator's coordinators are cheap, so this shows only that spans cost nothing.

| Workload | Spans | Speeds | Read for each token | Servers of a firm written to in a batch |
| --- | --- | --- | --- | --- |
| `peak` | Off | 21.5, 27.1 | 0.98 | 4.0 |
| | On | 22.2, 27.5 | 0.96 | 1.9 |
| `workday` | Off | 13.0, 20.9 | 2.37 | 4.0 |
| | On | 13.0, 22.1 | 2.31 | 1.85 |

On a real cluster of three firms, on one busy machine, `workday` reused 51.9% of its prompts with spans (bc84486) and 52.3% before them (4306bb9), and read 2.24 tokens for each one written against 2.43.

## Waiting for a stray session

A pass waits briefly for the batches of all coordinators that have a session there. One checked session, or one idle copy, made a server wait for a coordinator that is not in step with its own.
The wait now shrinks with the share of the scored sessions that is missing (94652ad). Simulated with 8 firms of four large servers, two seeds:

| A pass waits | Mean speed |
| --- | --- |
| The whole time for any coordinator | 27.7, 27.6 |
| **Less, once under a quarter of the sessions is missing** | 28.2, 28.3 |
| And up to twice as long when half or more are | 27.7, 28.1 |
| In proportion to the missing share throughout | 27.9, 28.1 |

The slowest 1% did not tell them apart. Before the change, switching the checks off altogether gained 2.7% of the mean.

## Other costs that grew with the cluster

| Cost | Before | Change |
| --- | --- | --- |
| Every coordinator read all 3,000 leases four times a second | Its heartbeat's thread took 13% of a core, much of it holding the interpreter | It reads its own and a count of the others' (afbc878). Not profiled again. |
| An idle link carried twelve messages a second | | Four, since any one link vouches for its firm (b111672) |
| Pinning probes at the start filled a coordinator's pool | About 13 connections, so the replicated store served 20 nodes | At most 8 (bc84486). 32 coordinators and 6 gateways then ran, and no session moved. |
| The table of servers was rebuilt up to four times a step | | It is kept up to date. `Dispatch.send` went from 8% of a core to 3.8%, with the spans. |
| A worker's measure of its passes | 58 µs a pass | 10 µs, in a kernel |

We had suspected the worker's Python between passes. Choosing a pass took 4% of a core, and that lies within the pass's own time; applying edits took 4%. Neither was changed.

## One server a firm

2be1e85 was 3 to 5% slower than 5b9b6e0, and we blamed the placement's Python. But the simulator, whose costs are fixed, showed the same gap: a median of 32.0 (896b79f) against 34.0. It had gone by bc84486 (36.8 against 36.5,
on another seed), after changes to planning, of which pricing only firms that are lastingly slower (f3f3370) is the likeliest cause. On separate machines, with one seed and one run each, 265b4ed gave 25.9 and 30.7, and 5b9b6e0 25.8 and 30.2.

## Left

- A coordinator that lies across two groups was about 1 token/s slower than the others in one run. Spans ignore a sliver of under 8% of a group; we did not try more.
- Copies lie outside the span, on all the other servers. So lightly loaded firms gain little.
- `Engine.step` takes about 1.2 ms more than at 5b9b6e0. `Drafts.grow` makes some ten calls for each of thirty levels, and a call with many arrays costs several microseconds.
