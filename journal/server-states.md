# A server's states, its leaving, and hearings

## One table

At e57d2b1 three flags in `dispatch.py` (`late`, `overdue`, `hung`) and two derived columns (`fit`, `overdue`) said how far a server was relied on, and each change had its own list of things to redo.
They are now one ordered state in `placement/health.py`, with one place that acts on a change. `warm` and `leaving` stay out of it: the server says those, and they combine with every state.

## Leaving

A server that got SIGTERM guessed that it had no twin if half of its sessions were still there after 1 s. A twin in a long pass looked the same, and sessions then paused for 4 to 21 s.
The coordinator knows, so it says `MayLeave`. The server's timers only bound the wait for a coordinator that never does.

That also unblocked [the bouncing sessions](bugs/coordinators/other-new-drain-bounces-sessions.md). The earlier fix, to leave a declined session where it is, had been undone because such a session made the server's own rule give up early.
With that rule gone the fix is sound, and its three expected failures pass. One more change was needed: a session that stays at a leaving server must get a copy, whatever copies cost.

## Hearings

[The earlier attempt](bugs/servers/stop-new-dispute-unseats-all.md) seated twins that agreed with each other. It was undone when two servers with the same wrong weights cleared each other, and it shows that no rule can tell "A alone is faulty" from "A alone is sound".
That proof holds. But the service already assumes that most of a firm's servers are right: a server that happens not to be compared stays seated, and so do all if all are wrong alike. So the choice is how narrow the assumption can be made.

| Condition for seating a party again | The case that it shuts out |
| --- | --- |
| Its row has more than half of all the firm's known servers, and at least two | Two of four, or a vote taken while the sound ones are away |
| Every voter passes the pinned probes again, now | The case that sank the first attempt: several servers whose weights went wrong alike |
| The whole row is compared, under the session's terms and without `top_p` | Two different faults that agree on a short list |
| It is computed with no cache | A bad cache that one server has handed to another |
| The rival answers, and gives another row | A passing fault, which the hearing does not explain. Both stay out |
| Every dispute of that server is settled so | Hearings at several coordinators |

What is left: most of a firm's servers are wrong alike on a text, and right on the probes. The manual states that.

Only the coordinator that found a dispute has its text, and keeps it in memory. If it dies first, the parties wait for the operator, as before.

Considered and not built: comparing each server with one fixed partner only, so that a fault takes two servers at most. A copy that stands in is compared with whichever home it serves, and ignoring a contradiction that was seen is worse than a pause.

## What a check found

A model that wrote none of this stopped a firm's servers in turn, with caps of 64 to 256 and prompts of up to 15,000 words at 100 µs a token. With three and four servers the longest pause was 2.1 s.

With coordinators of e57d2b1, which never say `MayLeave`, a server left after 5 s while its twin was still reading, and sessions paused for 5.4 s. That release's own worker had stayed.
A server that is the home of none of its sessions needs no word to know that it has a twin, so it now stays: 1.0 s.

A server that began to score wrongly under load was the only one left out, among three and among four. In the run with four, 4 sessions had wrong tokens, which the manual allows before a disagreement shows; the one that was traced came from that server.

## Disputes and the store

The store keeps the dispute through every restart, and the other coordinators read it four times a second.
The store refuses a commit from a coordinator that has missed one, and that commit's sessions are read from the store again.
A coordinator whose last reading is over a second old sends no further commit until it has read them again.
A reading takes two round trips to PostgreSQL. So up to about 300 ms a round trip, commits seldom wait. Beyond that they are two to four round trips apart, or about six with eight streams, and each carries more tokens: 1.2 s at 600 ms, and 4 s at 1 s.

Until the store has a dispute, as in an outage, the firm's servers hold it, on their disks too. They tell every coordinator at once, or on connecting, and each saves it when it can.
So it is lost only if its finder dies before it has reached the store or any of those servers.
