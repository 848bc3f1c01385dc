# Who may pass whom at the gateway

## Texts sent before waited behind new contracts

The cluster's figures are single runs of `bench contracts --conditions long-context --limit 30 --compare 5` with 24 firms. With seed 3 a server is killed.

| Seeds 2 and 3 | Sent before, p99 | New, over its own reading, p90 | Slowest 1% | Queued |
| --- | --- | --- | --- | --- |
| f51ccc8 | 7.7, 8.0 s | 43, 23 | 7.5, 8.2 | 161, 159 |
| Cheaper prompts pass a full backlog | 13.2, 10.9 s | 41, 59 | 7.3, 8.4 | 85, 184 |

I took the backlog of 15 s for the cause, and **letting cheap work pass it gained nothing**. The kill also paused one session for 14.5 s, against 2.8 s before, which I did not explain.

The sum points elsewhere. At 1,270 tokens/s and an aim of 13, the gate has 97 places, and about 80 sessions write. It also gave a place to each contract that waits at the firms, often for a minute.
So short prompts may now use those places, and no long prompt starts while they need them. Those under way then get read, so a long prompt's wait keeps a bound.
With three firms and seed 2, at a load of up to 109 on 32 cores, that gave 4.3 s, 30 and 8.9, and 116 queued. It has no like run to compare with, and still misses every floor.

## The deadlock's mend costs little

`simulate contracts --coordinators 4 --limit 30`, with three of `long-context`'s firms and no gateway, at 7d8a98d:

| Seeds 1 and 2 | Sent before, p99 | New, p90 | Slowest 1% |
| --- | --- | --- | --- |
| As it is | 1.45, 1.28 s | 8.7, 10.3 | 10.0, 9.1 |
| With `_IDLE_S` and `_NO_ROOM_S` endless | 1.44, 1.32 s | 8.4, 12.9 | 10.1, 10.4 |

Seed 3 as it is gave 1.43 s, 9.4 and 10.5. More firms disagree more about what to read, so it may cost more with 24.
Servers were idle for 3% of the time, and read for 43%. The slowest sessions were mostly of 40 to 130 tokens, with one pause near a second.
I worked out three columns of [the sum](long-texts.md#where-it-stands) again, reading, bringing back and fixed time, and got the same 3.4 of its 4.4 servers.

## A user with many sessions

Her estimate assumed that nobody else would come. It now counts others' recent arrivals with an earlier turn, and gives her at least her share of the places.
These are seconds for the last of her 50, in the formula of `tests/gateway/queue/model.py`:

| Others a second | Waited | Told before | If at worst she has one place | If at worst her share |
| --- | --- | --- | --- | --- |
| 4, with no queue before hers | 135 | 5 | 13 | 13 |
| 5 | 230 | 11 | 1,127 | 308 |
| 7 | 275 | 11 | 1,207 | 313 |

Her first few are now told too much: 18 s for a wait of 1. Refusals still go by the wait if nobody else came, or a short burst would turn away work that it could do a minute later.

## Ten times capacity

`bench overload --capacity 14 --seed 1`, as shares of the best step. All hosts but the last were busy.

| | 1.5 times | 3 | 10 | Failed | Refused |
| --- | --- | --- | --- | --- | --- |
| 24 firms at 7d8a98d, starved by 1,110 s | 99% | 100% | 67% | 9 | 158 |
| 3 firms | 100% | 100% | 70% | 7 | 156 |
| 3 firms; streams have their own turns, and users take turns at the door | 100% | 77% | 71% | 0 | 250 |
| The same with 24 firms (near 448daf46), starved by 68 s. Tokens/s: 8,239, 9,157 and 7,187; slowest 1%: 11.4, 11.7 and 12.8 | 90% | 100% | 78% | 0 | 114 |

The failures were streams that got 429 after 30 s behind their user's starts, so streams keep their own turns. Turns at the door gained nothing, and were taken out.
Refusals cost next to nothing. Of the gateway's time, 14% is writing to sockets, 10% tokenizing and 9% `collect_on_growth`, which I suspect of the pauses of 2 s.

## A masked second request

With 102,414 tokens and a new last sentence, seven submits took 0.14 to 0.16 s at the client, at a load of 5 on 32 cores. No part takes over a seventh of that, so I changed nothing.
