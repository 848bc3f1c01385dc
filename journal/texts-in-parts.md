# Texts in parts

**The problem.** With one firm on 4 Mbit/s and 100 prompts of 10,000 tokens, one coordinator's crash stopped all writing for good: 2,300 takeovers of 100 sessions at e57d2b1, as a model found.
The heir wrote every text into its snapshot, about 2 MB to each of two servers, and its pings queued behind them for some 9 s. The idle coordinator still heard the firm, so the heir judged itself cut off and handed everything back.

There were two faults. Bulk shared a first-come queue with heartbeats. And a text that the server already held was sent again.

## Options

| Option | Verdict |
| --- | --- |
| Priorities among frames inside the connection | Not built. The queue is in the kernel and in the link, which all of a firm's connections share, so reordering at the sender does nothing unless it also holds bytes back. And a draft cannot pass the opening of its own session |
| A second connection for bulk | Not built. It fills the same bottleneck, and doubles the connections that a front and a firewall carry |
| A fixed window | Not built. 32 KiB on each of 24 connections is 1.6 s at 4 Mbit/s, and 2 KiB would take 110 round trips for a contract of 100,000 tokens |
| Ask the kernel for unsent bytes | Not built. It sees neither a proxy's buffers nor the other connections |
| **A window that follows the queueing delay, and sessions that open only when their texts have arrived** | Chosen, 2d1742d |

The acknowledgement is the existing ping, so the window also paces a server that lacks the `parts` capability. That one gets each text whole, in its turn.

LEDBAT's rule is used in a proportional form: each acknowledged byte moves the window by (quickest + target) / taken - 1. I first meant to double and halve, but on paper that overshoots to several times the target, since the delay is known a round trip late.
A window changes only while at least half of it is in use, or every stall of a server would shrink it for the short prompts that follow.

A text that fits in the window still goes with its opening, so the usual prompt costs no round trip, and servers with equal mirrors still share one payload.

## What nearly went wrong

- A home that lacks the text says that it has nothing left to do while it owes a root, which is the sign of an omission. So a place whose text is unsent owes nothing, and its `since` moves on with each batch.
- A deletion heard from one coordinator would have erased a text that another was still sending, and closed that link.
- My first test of a flapping link cut it sooner than one part could cross, and so showed no progress. That bound is real: 8 KiB, or 16 ms at 4 Mbit/s.

## Measured

The model's script, once, on a machine with a load of 20 to 40 on 32 cores, before takeovers had any back-off: 1,075 tokens/s before three kills and 1,107 after, no takeover for being cut off, and a longest pause of 2 s.
I did not separate the window's part from that of not sending again.

## What a check found

A model that wrote none of this ran three firms on real processes, with a load of 13 to 70 on 32 cores. Each figure is of one run.

| Found | Change | Afterwards |
| --- | --- | --- |
| Deleting a session in the middle of its text closed the link, 4 times in 40 deletions at 1 Mbit/s. From reading, so would a text that waited for 120 s | The sender notes a deletion as it sends it. A text expires only once its sender has dropped it or gone | No closed link in 40 |
| A precedent went whole, on every connection at once, whenever a byte of the window was free | It goes in parts, after the sessions' texts | Four of 15,000 words on nine connections at 1 Mbit/s: a longest pause of 1.5 s, with no drafts |
| The same circle on the way up, with no fault: 30 short sessions, three coordinators, and a firm of three servers at 4 Mbit/s and 150 ms. Answers to drafts filled the link before the firm's price had risen, and each heir began with whole trees. 0 to 192 tokens/s, and 95 takeovers in 30 s. At 1 Mbit/s e57d2b1 did the same | A server's answers have a window too, set for 0.25 s. So the queue stays at the server, where a dropped draft costs nothing | 320 to 447 tokens/s, no takeover, and a longest pause of 1.8 s |

The old limit, 256 KiB unsent in the kernel, saw neither a relay's buffers nor the firm's other connections.
Holding passes while every report's echo was 0.25 s late was tried first: 32 takeovers in 30 s at 1 Mbit/s, since two reports a second come too late.
The window gave none there, but pauses of 3.5 s: it does not bound one pass's answers. At 100 Mbit/s with 200 sessions it held passes for about 0.1 s in all.

With `parts`, about 70 sessions, most of 15,000 words, on a 4 Mbit/s link that was reset every 3 s wrote on with pauses of at most 4.5 s. Without it, or with workers of e57d2b1, some stood for all 24 s of that, and one coordinator's crash paused some for 8 to 10 s.
