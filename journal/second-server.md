# What a firm's second server is for

This describes the first scheduler. [homes.md](homes.md) tells what replaced it.

Speeds are the slowest 1% on `peak` with two servers a firm, in tokens/s.

## The problem

A second server should give speed (28 is the goal) and a first token within 0.8 s at p99. We asked both servers for everything, with coordinators taking turns (bf55720). That gave 23.9 on one machine and 26.6 on separate ones,
but the first token's p99 ran from 0.68 to 1.48 s. The slow ones came in clusters, and we had only guessed why.

## Why a first token is slow

We logged every pass and stall of all 48 servers, and when each firm first answered for each new session (fa19429, one machine, 60 s). The median first token took 41 ms to get into a batch, 100 until half of the firms had answered,
20 more for the last firm, and 4 to be decided. The slowest 40 fell into six episodes. **In all six, both servers of one firm were stalled at once.**

That can be worked out. A server that makes r passes a second is stalled for 0.5 r% of the time. It holds a request for more than x seconds if it is already in a stall with x to go, or if the request's own pass stalls for longer than x.
For x = 0.5 that has a chance of about 0.00075 r + 0.005, and it must happen to both servers of one of 24 firms:

| Passes a second | A first token waits over 0.5 s for a double stall | The wait that 1% exceed |
| --- | --- | --- |
| 21, taking turns | 1.0% | 0.50 s |
| 11, in step | 0.4% | 0.38 s |

The rest of the path adds about 0.3 s. So taking turns sits right on the limit, and the speed that it buys comes from the very passes that cause this. A run of 90 s has only a few such episodes, so its p99 varies by 0.1 s either way.

The figures above 1.2 s had another cause, we think. The first run after any change of source showed 1.5 to 1.9 s. A log of Numba's compilations showed two kernels being compiled for a second signature when the first sessions arrived.
The warm-up had used an array of one element, which counts as contiguous. b472817 fixes both, and a test fails if serving loads any kernel that starting has not.

## Options

All keep a mirror of every tree on both servers, so only a small *duty* in each batch differs.

- **Both asked:** each server scores everything.
- **Shared:** each scores half of the sessions and reads the decided text of the rest. Both score first tokens. When one is 1.5 rounds late, the other takes everything.
- **Whole:** as shared, but each coordinator gives all its sessions to one server of a firm, and waits for 24 answers in place of 48.

The simulation is that of [run-ahead.md](run-ahead.md), as means of six runs, or two where marked. Real runs are on separate machines with 60 s windows and fresh seeds, and all are shown.
The last two real rows also have [better pacing](slowest.md), and the rows above them were timed on a cluster in which some machines were short of CPU.

| Design | Commit | Simulated | First token p99 | Real | First token p99 | Bytes a token |
| --- | --- | --- | --- | --- | --- | --- |
| Both asked, in step | | 25.9 (two) | 0.61 | | | |
| Both asked, in turns | bbd1a4f | 28.5 | 0.72 | 26.8, 27.1 | 1.00, 0.79 | 3,700 |
| Shared, in turns, quorum 70% | 5ab1df2 | 27.7 | 0.74 | 26.8, 26.6 | 0.88, 0.99 | 2,500 |
| Shared, in step | 667078a | 27.4 | 0.54 | 23.8, 25.1 | 0.65, 0.76 | 2,100 |
| Whole, in step | d5e8202 | | | 25.7 | 0.64 | 2,100 |
| **Shared, in step, as shipped** | 1327b61 and after | 28.0 (five) | 0.59 | 25.7, 25.6, 25.8 | 0.79, 0.60, 0.86 | 2,100 |

[The first figures](first-figures.md) have the full-length runs.

**We chose the first token over about 2 tokens/s.** Turns are faster, and missed 0.8 s in three runs of four. Among the designs in step, sharing is 6% faster than asking both in the simulation, with 40% fewer bytes.

## A short pass after a double stall

The first server to wake has up to 0.8 s of prompts and drafts to work through, which takes about 160 ms. Giving the overdue first tokens a pass of their own cut the simulated p99 from 0.64 to 0.54 s, at no cost in speed.

We expected the same to help a firm with one server, with the last tokens and the short sessions added. Over eight simulated runs it raised the slowest 1% from 21.2 to 21.6, but the longest pause's p99 went from 1.28 to 1.41 s,
with runs up to 1.75. Every other session waits 100 ms longer, and the extra pass can stall too. So a lone server does the opposite: it scores first and reads afterwards.

## What did not help

| Idea | Result |
| --- | --- |
| Call a server late as soon as its twin has answered the same batch | 27.4 against 27.2 in two simulated runs each: too little for the code. |
| Whole coordinators in place of shared sessions | We expected 8% from fewer answers and staggered uploads, and measured no gain in the slowest 1% and 1.5% in the median. |
| A smaller margin at the end of a session, since stalls are hidden | 28.2 against 28.0, simulated. It would need a setting that follows the roster. |
| An idle twin, which cannot be in a stall when it is needed | Not built. By the sum above, the passes that it makes while standing in expose it more than steady passes do. |

The first simulations of all this were wrong. They showed a slowest 1% of 23.5 against a median of 31.7 *with no stalls at all*, which no design of the second server could explain. One coordinator had a higher price than the
other five, and so it was in the real cluster too ([slowest.md](slowest.md)).

## What review found

A twin must read up to eight decided tokens before it can stand in, and those were queued behind every shorter session's prompt. With 40 prompts queued a takeover took 40 rounds in place of 2. Sessions under way are now read first (227acb2).

Sharing has one cost that is not speed. Twins used to be compared at nearly every token, and now are at first tokens and hand-overs. The probes at connection are unchanged.

## What remains

A round takes about 95 ms, and 9 of those keep the twin warm. The rest is as with [one server](rounds.md#where-a-round-goes). Without any stalls the simulated median was only 5% higher, so stalls no longer limit the speed; the round's length does,
and the way to shorten it is more passes. A third server should allow turns within the first token's limit. We did not measure that.

## The result

On one quiet machine, in turn and at full length, the slowest 1% went from 22.9, 23.2 and 22.4 (ce0acd1) to 26.1, 25.9 and 25.6 (4ec3504), and the first token's p99 from 0.80, 0.80 and 0.94 s to 0.70, 0.72 and 0.70.
That includes the better pacing and the cheaper kernels. The servers' CPU fell from 22 cores to 13.
