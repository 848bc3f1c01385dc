# One table of a session's states, and a budget for each server

## The problem

Six things could each keep a session from running: `Space`, the engine's queue of arrivals, its set of held-back sessions, resting after a
contradiction, and two kinds of parking, for the store and for fair shares. `Space` stood in front of the engine and knew nothing of debts. It gave room to
sessions that the engine then held back, so the room lay idle while others queued for it. With 6 lawyers, 300 bulk prompts of 351 tokens and room for
6,000, a review of 5b9b6e0 saw a newcomer wait 2.8 s for a first token, against 0.1 s with fair shares off.

`Space` also had one limit, the least of any server's. Once each session had a home at one server of a firm, a second server added no room.

## What was built

| Part | Job |
| --- | --- |
| `placement/states.py` | Seven states and their transitions. A session with no slot is only its settings and tokens. |
| `placement/admission.py` | One pass over the waiting sessions: debt, then list size, then room. |
| `placement/room.py` | What the homes take at each server, and which copies fit in the rest. |

In that case the newcomer now has a token after two rounds of the test rig, which is 0.1 s on its clock
(`test_no_room_is_kept_for_sessions_that_are_held_back`). No speed was measured. With no budget, sessions are admitted in the same order as before.

## Choices

These were reasoned out, and only the chosen side of each was built.

- **The table is in the engine**, not in `Sessions`. Debts and homes are there, and audits, the simulator and the study drive the engine directly. So
  audits now count against a budget, which they used to bypass. A halt still closes the session, as those callers expect, and `Sessions` opens it again as resting.
- **A session at an overfull server gives way at every firm.** Moving it to another server of the one firm would read less again, but it is a second
  mechanism, and the next admission finds that room anyway. Lost homes, referrals for a cap and drained servers therefore need not know about room: the check
  before each batch mends what they did, before any server is sent it.
- **The earliest session that has yet to write is the last to be stopped.** Otherwise one that is referred to a full server could be stopped each time it arrives.
- **A copy has only the room that homes leave.** The price is that a session with no copy waits for a frozen home until its link is dropped.
- **Resting sessions and those that await the store do not count for fair shares.** A user with one session that rests for ever would spend nothing, and keep a lone
  heavy user in debt.

## Who sets the pace

The coordinator divides a server's usual answer into its shortest round trip, one and a half of its usual passes with its backlog, and the rest, which it
calls the link. The worker times its passes in the pacer, since the scorer's meter includes waits for a congested link.

Three firms at 20 ms, 20 ms a pass and 100 Mbit/s, with 16 sessions, one run each on a busy machine (6cdafee):

| The second firm has | Its answers, and the others' | Named |
| --- | --- | --- |
| Nothing different | | None |
| Passes of 120 ms and 200 µs a token | 221 and 81 ms | `compute` |
| A round trip of 200 ms | 264 and 80 ms | `distance` |
| 0.5 Mbit/s | 124 and 87 ms | `link` |

Two tiny Transformers models with 1 MiB of cache each, and 100 sessions, were named for `space`.

The first threshold, half as long again as the others, missed the thin link, and the other three rows were run with it. The policy sends a slow server fewer drafts until its lag is near the rest, so
the lag understates the limit. The threshold is now a quarter, and at least 20 ms, which is more than the reference conditions' farthest firm has over the median.
