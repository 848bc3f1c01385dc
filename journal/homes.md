# Making a firm's servers add up

Speeds are the slowest 1% in tokens/s, on `peak` with the `public` drafter. "Large" means 60 µs a token.

## The problem

Every server mirrored every tree, and read every prompt and every decided token, so that it could stand in at once. With four large servers a firm read 6.3 to 7.2 tokens for each one written,
and the slowest 1% got 6.9 to 7.8 (5b9b6e0): no more than with one server. The simulator, given a quarter of the lanes on one server, said that 22.6 was to be had.

## One engine or one for each group

An engine for each group of 24 servers would give each group a clock and a price of its own. But the odds, the lengths, fair shares and the drafter are shared, a lost server's sessions must spread over the
other groups, and firms with three and four servers have no common groups. It would have needed homes inside it anyway.

We kept one engine, and guessed that one clock would cost little, since a pass is longer than a round trip and a batch mostly waits at the server. Simulated with 8 firms, four servers gave 20.0 where one
server with a quarter of the lanes gave 20.4. The [slower firm's](slower-firm.md) mirrors already sent each server its own part of the trees, so a home is only a byte for each slot (43c226e).
Verification did not change: an answer counts by its digest, whichever server gave it.

## Lining homes up

A greedy choice at each firm lines up by itself while the firms are alike. We rejected it on paper: after one firm loses a server its counts are permuted, and stay so. A session instead takes one
position from 0 to 1, which each firm maps to a server. That also lets the prefix cache's tag choose the position, in every coordinator alike.

Lining up does not change how many stalls a session meets. It makes a long prompt delay the same sessions at every firm, and lets one batch be encoded once for 24 servers.

Loyalty to the tag grows with the prompt, so short prompts even out the load that long ones skew. On `workday`, simulated, a firm with four servers read 2.26 tokens for each one written, and one server with a
quarter of the lanes 2.10 to 2.19. With no loyalty, `peak` reads 1.23 against 1.13 at the same speed.

## Copies

Simulated with 8 firms and two coordinators, one seed each, on 43c226e. The first token's p99 is in brackets.

| Design | Four large servers | Read for each token | Two servers at 10 µs, distilled drafter |
| --- | --- | --- | --- |
| No copy | **20.0** (1.06 s) | 1.08 | 35.8 (1.00 s) |
| A copy of every session | 17.3 (0.88 s) | 2.56 | **38.2** (0.47 s) |
| A copy where its cost, over the session's need, is low | 19.2 (1.18 s) | 2.17 | 35.9 (0.58 s); 37.5 (0.73 s) with a lower limit |
| Every server mirrors everything (3fd0a3e) | | | 37.2 (0.48 s) |

We expected the third to win, because the slowest sessions are the short ones, which wait for a stalled firm at their end. It lost in both columns. Need moves, so nearly every session is needy at some moment, gets
its text read, and loses the copy again. On a real cluster it gave 17.8, 17.7 and 18.1 with 2.1 to 2.3 tokens read for each one written.

So a firm copies all its sessions or none. The test is how long a server would take to read the text of all its own: 1.8 s in the last column and 5.3 s in the first. We first put the limit between them, at 3.2 s,
and kept a copy up to 4.8 s. Later we measured where the designs cross, with 24 firms of two large servers (simulated, one seed each; slowest 1% and mean):

| Sessions on a server | Their reading | No copy | All copied |
| --- | --- | --- | --- |
| 45 | About 2.3 s | 28.8, 36.1 | **30.9, 36.8** |
| 65 | About 3.3 s | **26.8, 33.0** | 24.8, 29.4 |

The limit is now 2.6 s, and a copy is kept up to 3.4 s (94652ad).

## A stall or a freeze

Reading a server's sessions again costs seconds, and a stall lasts under one. A server is stood in for once it has owed an answer for a second, or for three of its usual answers. The copies are dropped
as soon as it is back, which ends their reading. Moved sessions are not counted as prompts, so they may take a whole pass. Simulated, a freeze of 12 s gave a pause p99 of 3.5 s.

**We believed that, and it was false** for the very load of the headline. One group of 100 lanes gave a mean of 28.5, and two such groups side by side only 25.5. Switching off either the alarms or the copies gave the loss back.
Two stalls in a row raise an alarm. At 100 sessions a server, copies were too dear to make but not dear enough to drop, so the alarm's copies stayed, and the twin read five seconds of text for nothing.
That one firm was then late for everybody. A copy now stays only if it was made for its worth (94652ad). Simulated with 24 firms of two large servers and 200 lanes, the slowest 1% was:

| Design | Two coordinators, two seeds | Three |
| --- | --- | --- |
| Before | 20.1, 20.8 | 17.7 |
| An alarm only after 5 s, which no freeze could afford | 23.4 | 20.4 |
| An alarm's copies end with it | 22.5, 22.9 | 19.3 |
| And the lower limit above, with [the shorter wait](spans.md#waiting-for-a-stray-session) | | 22.0 |

We had looked for this loss in the planner and in placement by load, always on one group, where it cannot happen.

Every planned move makes before it breaks: the old home becomes the copy, and scores until the new one has read the text. Draining, rebalancing and moving to a server with a higher cap are all that one step.

## What did not help

Simulated with 6 firms of four large servers. Two seeds of the defaults gave 19.2 and 19.0.

| Change | Slowest 1% |
| --- | --- |
| `price` 0.7, or 1.0 | 19.5, 19.6 |
| Three batches in flight | 18.7 |
| `linger` 0.15 | 18.9 |
| `spacing` 0.45 | 19.6 |
| `most_patience` 0.45 | 19.5 |
| `margin_s` 1.6 | 19.0 |
| `aim` 1.0; `steepness` 6; `depth` 0.8 | 19.4, 19.0, 19.3 |
| `keep` 0.4; `catch_up` 1.3 | 19.3, 19.7 |
| Half of the firms with three servers; all with three | 16.9, 15.7 |

A server's time there goes 30% to the passes' fixed time, 17% to prompts, 15% to the tokens written, 17% to drafts that lose and 8% to stalls. No constant moves much of it.

Two designs were not built at first:

- **A third of the firms scout for each session,** and the rest get only sure drafts, as a slower firm does. By a sum, the wider trees give 15% and the scouts' wrong guesses take 18%.
- **Each coordinator keeps to one or two groups.** This was [built later](spans.md). It would hear a quarter as many answers; on separate machines it now takes 1,070 a second, in two thirds of a core. But the gateway would have to place by the cache's tag. It is now built, as [spans](spans.md).

## Measured

[Performance](../docs/performance.md) has the runs. Four large servers gave 17.9 to 18.3 on one machine, against 7.8 to 8.3, and 17.0 to 17.5 on separate ones whose hosts were quiet. That is under the floor of 19 that the simulator had just met.
Dropping the copies cut the reading from 2.15 to 1.13 tokens for each one written there, but raised the median only from 20.0 to about 21.

The outside check showed the price. With two large servers on `workday`, the survivor must read 200 sessions of about 1,500 tokens, which is 18 s, and sessions stood for 14 to 39 s. We had tried a lost server
only on `peak` with four, where the sum is 1.2 s.

## Left

[A lost server](lost-servers.md) has what became of a firm's return, of draining and of a home that claims a backlog for ever.
