# One table of prefixes, and tickets in place of leases

Figures are **simulated** single runs, with the setting of [one-budget](one-budget.md).

## The problem

A server's memory was counted in four places: the model's guard, the parking of sessions, the prefix cache, and leases to each coordinator. Nothing checked that they agreed.

- **OTHER-66.** A loan marked its borrower as parked even where nothing can be. An idle copy stayed so, and its size came off the cache. Caches of 500,000 tokens held 182,000 to 364,000.
- Home and copy both cached each text, which halved a firm's cache.
- Leases took two messages, three files and 17 fields, all so that coordinators could agree about a server's room without asking it.

A review's simulation of one firm had 51 of 450 repeated contracts lost at both servers. That fell to 33 without OTHER-66, and to 12 when texts were also cached only once. Its p99 went from 8.5 s to 6.3 and 4.6.

## Who decides

| Option | Built | Why not, or why |
| --- | --- | --- |
| One coordinator for each server | No | A cell has several, a small firm's server has several cells, and a coordinator has several rosters. |
| Fixed shares | Before leases | [A big session ran "alone" in each share](bugs/servers/stop-4-big-sessions-not-alone.md). |
| Each coordinator goes by the room that a server reports | No | A busy one keeps it full for ever. Telling the others who waits is a lease again. |
| The server takes sessions as they come | No | Two firms can each hold what the other keeps out. |
| The server alone decides, and coordinators send everything | No | Every waiting contract would be in every mirror, and would be charged to its user. |
| **Each coordinator acts as if alone, and the server chooses by ticket** | Yes | |

Each turn of a session has a ticket, which goes to every firm with its tags. A server goes through its sessions in that order, and gives room to each that fits. The old rules follow from that one:

| Rule | Why it holds |
| --- | --- |
| No deadlock | The lowest ticket has room at every firm. |
| No starving | A session whose turn is over gets a new ticket. A server reports the highest that it has seen, so no clocks are compared. |
| A turn ends only if that lets a waiter in | Otherwise the session still fits. |
| Shorter sessions use what the waiter cannot | What does not fit is passed over. |
| Bulk work, stuck rosters and silent coordinators go last | They rank after all others. |

A coordinator treats its own sessions in the same way, by their place in line, so its loans and its rationing of turns went too.
A server names the homes that it keeps out. They are shown as awaiting room, and their turns do not run meanwhile, or each wait would double the next turn.

**The costs.** A waiter may now wait for the end of a turn that was renewed just before it came, where an overdue session used to give way at once. A session that one server keeps out is not moved when a twin's room comes free, until it counts as starved.
A short session that passed another coordinator's waiter can lose its reading. Bulk work gives way before it has written.

**A wrong guess.** Making room by stopping the longest session read 1.54 tokens again for each one written, where a test allows 1.5. The session that has written most for its reading now goes first.

## A text is cached once

Dropping a copy's states at its end would lose them with the home, although most caches have room. Dropping them first would let stale texts outlive fresh copies. So a copy's entry is *spare*, and ages eight times as fast.
So is an entry that an open session has taken nearly whole. A parked copy of an open session also gives way to texts that ended in the last 30 s.

| `contracts` with 610,000 tokens a server, which they fill to four fifths | Sent before: p50, p90, p99 | Read, over the fewest |
| --- | --- | --- |
| Before, at 5aa885ad | 1.58, 9.5, 82 s | 1.82 |
| With the table, one budget and placement by holdings | 0.69, 1.31, 13 s | 1.27 |
| And the kept beat and price | 0.71, 1.68, 16 s | 1.29 |

The floor of 1.5 s at p99 is **missed**. I did not trace the misses that remain, nor separate the three changes. Two causes are likely: placement does not look at how full a cache is,
and a finished visit's contract stays as long as a live one. A miss then queues behind new contracts.

## What is still apart

`Table` decides every tier, and its check runs once a minute and after every pass of several test rigs. But `Pool` still counts what the model holds, as the hard limit for probes, evaluations and failed chores,
and it keeps the parked states. So a parked session and its cached start are counted twice, until the spare entry goes. Moving those states onto the shelf needs the twins' exchange to go through the table.

The two changes together removed six files and 546 lines, but the source is only about 100 lines shorter, where 600 were expected. The server's choice by ticket, the check and the spare entries are new.

## Fault tests that changed

| Test | Change |
| --- | --- |
| `tests/worker/test_landlord.py` | It went with the leases. `tests/engine/test_passing.py` now plays all its own scenes on servers that are really shared, and checks the model's peak and the table after each pass. It has new scenes for a hung coordinator, a faulty server's ticket, and a session that is kept out. `tests/coordinator/test_room.py` has the stuck roster, unchanged. |
| `test_no_more_contracts_give_way_than_the_waiter_needs` | With two coordinators, three of four must now go on, in place of two. |
| `tests/simulation/crowded.py` | Its servers have tables in place of leases, and their reports are moves. It also demands that some session is kept out. The seeds are the same, but give other schedules. |
| `tests/coordinator/test_vouching.py` | A session awaited a lease that never came. It now awaits the room of an earlier one, so that roster also has a session at the hung firm. |
| `test_a_coordinator_that_sends_too_much_gets_the_right_text_from_a_model_within_its_budget` | It runs as before with the guard alone, and again with the table. |
