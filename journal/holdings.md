# Servers say what they hold (OTHER-63)

M is measured on real processes, and S simulated. Each figure is one run, on a busy machine. Three firms have four servers each, with the costs of `large-models`, unless it says otherwise.

## The problem

A session had 14 fields at each firm, and eleven places moved its home. Whether a server had a text was inferred from serials and one flag for the whole server, `warm`. Each wrong guess had gained a rule. Traces of 15a38c7f showed what that cost:

| Case | What happened | Why |
| --- | --- | --- |
| A firm is killed for 8 s, with four contracts open | 24.2 and 23.3 s, where 15.5 and 14.9 were possible (M) | Texts were read 1.6 to 1.7 times. A home counted as holding a text only once it had read *all* of its texts, so copies stood in and read them too: 3.7 s. The first server back got everything: 2.3 s |
| A firm is frozen | Up to 1.8 s extra, and 58,000 tokens read for nothing (M) | Copies went from one frozen server to the next |
| A server restarts | A contract that had been read waited 5.4 s at p99 (M) | The empty server looked least burdened, and became the home beside a copy that had all but 29 tokens |
| 48 questions on one contract (OTHER-63) | Two of six servers scored them | Its key chose two servers, and a long text never moved |
| 24 firms of 30 hollow servers | 749 tokens/s, against 1,899 (M) | A server that measured 1.35 times slower was *dear*, and its sessions went to the least loaded server anywhere |

Each batch also made an array of firms by the highest server number by slots, and twins above number 62 could not be linked.

## What a server says

An answer carries a `Stock` only when something has changed:

| Part | Why |
| --- | --- |
| Tokens held, by slot | It replaces `warm`, `proven` and `since`. A text that is held to its end is `WHOLE`, so a session that only grows is never news. It costs a few bytes a session, and the head lost four |
| Orphans, by handle | After a freeze or a cut, a session goes back to its states. It replaces `former`, `cold` and `take_back` |
| Texts of 4,096 tokens or more, by tag | A contract is found wherever it is in the cell. It replaces the pairs |
| What it has yet to read for other coordinators | Each coordinator used to share out the reading alone |

Options that lost, all on paper:

- **Asking the cell's servers when a contract arrives.** It adds a round trip and a wait for whichever is stalled, and placement would need a state of its own for that.
- **The twice-a-second report as the carrier.** A returning server's orphans are needed at once. And every rig and simulator already carries answers.
- **One list from which free servers pull.** A session would have no home while its firm has servers, so nobody would owe its root, and the status, room and progress would each need a case for that. Instead every text has a home at once, and those that are not begun move as servers return.
- **Asking copies what they hold.** That is an answer for each session from each firm, at about 140 µs. A copy is asked only when it has to stand in, and is presumed to lead a home that lacks the text until it has said otherwise.

Several coordinators see the same totals. So each moves only its own part of a server's excess, at most once in 0.55 s. The same sum shares out writers, which is all that a hot contract, a new server and a slow server need.

A server is *overdue* only if it has also not reported a long pass for a second. Until then it has only stalled, so copies that hold the text stand in and nobody reads anything.

## What it gained

"Alone" is this change on the old workers. "Together" adds their one budget for a pass, which reads paused texts first and begins with a short pass.

| Longest pause, s, with 400 sessions and four contracts (S) | Least | Before | Alone | Together |
| --- | --- | --- | --- | --- |
| Killed for 8 s, back within 0.9 s | 14.8 | 20.4, 24.8 | 25.7, 15.6 | 16.1, 16.3, 16.3 |
| The same, back within 3.3 s | 16.0 | 20.7, 27.0 | 23.7, 18.0 | 17.6, 17.7, 17.0 |
| Frozen for 8 s, back within 0.3 s | 8.3 | 9.4, 10.0 | 9.5, 9.3 | 9.0, 9.1, 9.3, 9.5 |
| Frozen for 3 s | 3.0 | 4.3, 3.8 | 3.8, 3.9 | |
| One server killed | | 2.1, 2.1 | 1.6, 1.9 | |

Placement alone was not enough, which I had not expected. In the run of 25.7 s each new server's first pass took a second and made it overdue. Two contracts then met at one server, which read them at half speed between writers' turns.

| | Before | After |
| --- | --- | --- |
| A firm killed for 8 s, with 100 sessions and four contracts (M, together; only that firm had four servers) | 21.3 s, or 1.57 times the least | 17.9 s on four cores, and 14.9 s on a shared 32: 1.25 and 1.08 times |
| The same firm frozen for 8 s (M, together) | 9.2 s | 8.8 s |
| First token of a contract that was read before, p99, with a server killed (S, `contracts`, together) | 6.1, 5.8 s | 1.8, 1.3 s |
| Tokens read there, over the fewest (S) | 1.35, 1.27 | 0.98, 1.06 |
| Longest pause there of a session that was writing at the kill (S) | 2.3, 2.6 s | 3.5, 1.8 s |
| Share of a hot contract that two of six servers score (M, alone) | All, when it was reported | 38% |
| `peak`, slowest 1% and median (S, alone, with the old spans as shares) | 18.7 / 22.4, 19.9 / 22.5 | 19.6 / 22.6, 20.0 / 22.6 |

On real processes the least is the time until the first session resumed, less about 0.3 s, plus the reading of the longest contract. The run of 17.9 s was not traced.

**It did not shrink the source.** About 1,280 lines went and 1,480 came, where a review had expected 800 fewer. The guesses are gone, but caps, omissions, starvation, drains and limited room each still need their rule, and the servers' side is new.
A place has 10 fields and a server's word 6, and `Seating.check` asserts their invariants after every step of the engine's tests and of the storms.

## Faults of my own

- **A text that lacked 32 tokens counted as whole, also at its home.** After a stall a home then took back sessions that it had yet to catch up on. Only a copy has that slack now.
- **Servers that froze together were found overdue one after another,** and each sent copies to the next. A copy is now replaced only by a server that owes nothing.
- **Copies were read more slowly after a loss,** where twins are not linked. The old needless standing in had made passes larger, and so given them more. A backlog of copies now gets a pass's usual reading on top of the drafts.

[A slow server](slow-twin.md) no longer raises its firm's price while a twin scores the same sessions. A test shows the price; its effect on speed is still not measured.

## What stands in the way

- The first server back from a freeze is given every session, and reads about 17,000 tokens before its twins say that they hold them (S). Holding those texts back for a moment might save 0.3 s. The rest of the second is reconnecting, two passes, and the injected stalls.
- After a kill, the longest contract bounds the pause, since one server must read it.
- Texts of under 4,096 tokens are not listed by tag, and find their cache only by position.

## Changed fault tests

| Test | Change |
| --- | --- |
| All that ran with no copies | `Tuning(keepers=0)` in place of a tiny `copy_reading_s`, also in `test_schedules.py`, with the same seeds |
| `test_a_server_that_is_reading_for_another_coordinator_is_not_taken_for_frozen` | Now `test_a_server_that_says_it_is_in_a_long_pass…`. A claimed backlog no longer excuses silence. The server reports its pass for 5 s, where it was silent for 1.3, and must be stood in for once it stops |
| `test_a_stall_of_a_server_that_is_reading_a_lost_ones…` | The reader may hold fewer sessions than before, since unread ones now move away. It still may gain none |
| `test_copies_for_a_false_alarm_go…` | The home now does read what was written while it was away. In the old scene it never did, so its stand-ins rightly stay |
| `test_the_copies_that_a_false_alarm_made_end_with_it` | With no standing copies, in place of a patched price |
| `test_a_reading_that_advances_is_not_moved` | Progress comes as the server's word. The move comes at 266 s, for 265 |
| `test_a_writer_leaves_a_server_that_has_much_to_read` | Its servers' measured speeds, which were noise, are fixed |
| `test_sessions_outside_the_span_come_into_it…` | Gone with the strays. `test_a_crowded_servers_sessions_spread…` has the same limit on reading |
| Three tests of spans and the spill rule in `test_spans.py` | Gone with them. `test_shares.py` has the file's other tests, and new ones of shares |
