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
