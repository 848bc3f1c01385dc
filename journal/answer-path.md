# What an answer and a batch cost their coordinator

## The problem

With 96 firms, half a core of each coordinator went on 1,200 socket reads a second, and four servers a firm make as many links. The goal was to halve the cost of an answer. **It is not met:** from the socket on, an answer costs about a quarter less than at 5b9b6e0.
A second goal was a batch's step no longer than at 5b9b6e0. It is still 0.3 to 1 ms longer.

I expected the cost to be in each read: TLS, frames and Python calls. With 96 firms it was in each *entry*. An answer is 12 KB, some 3,000 entries, and a coordinator gets three million entries a second.
This is py-spy on one coordinator of [the cluster of 96 firms](ownership.md#measured), in percent of a core, at about 1,100 answers a second:

| Part | 5481b75, answers of about 12 KB | With the changes below, answers of 15 KB |
| --- | --- | --- |
| Folding the lists into their nodes' candidates | 20.3 | 9.9 |
| Checking and filing them | 10.3 | 5.5 |
| Unpacking | 5.3 | 5.0 |
| Moving the arena | 1.5 | 2.3 |
| Decrypting | 2.4 | 1.9 |

## Folding

Each entry is looked up among its node's 16 candidates, and may displace the weakest. Nanoseconds an entry, replaying recorded answers on a quiet virtual machine (AMD EPYC with AVX-512):

| Variant | Cost |
| --- | --- |
| A loop over the candidates, with a remembered floor that spares most searches for the weakest | 26 |
| The same, inlined | 22 |
| Vector instructions and no branch | 19 |
| The same, with the scores worked out first and the candidates prefetched | 22 to 24 |
| The same, taking four lists in turn. Kept (4ef5b25). | 11 |
| The same with 8 or 16 lists, or with aligned rows | 11 to 12 |
| Working out the scores and nothing else | 5 |

Removing the branches alone gained little, because each entry then waits for the stores of the one before it. Only independent lists hide that. Every node had the same leader under all variants, and a whole engine drafted the same 21,221 nodes.
It was not timed on a processor without AVX-512.

## Checking and filing

Three calls and some array arithmetic became one call that counts no references, and it prefetches each list's cell (c2eeeca). The tests of tokens and codes have no branch now, so that they can be vectorised (073769e).

## Compacting

Finding the live lists took several passes of NumPy over every cell, used or not. It is rare, so the median answer hid it, but with 12 sessions it was a quarter of the mean. One kernel over the live nodes
took it from about 90 µs an answer to 7 (8e54f25).

Together, these three made `Engine.receive` 21%, 36% and 42% cheaper at 265b4ed than at 5b9b6e0, for answers of about 60, 190 and 1,000 lists.

## Calls and steps

The headline cases have answers of 50 to 300 lists, and there the fixed cost matters as much.

I recorded every call to one of six engines in `peak`, on simulated time, with 24 real stand-ins and the `public` drafter. It had about 67 sessions, 280 lists an answer and 266 guesses a batch.
Each variant replays that, and sends the same bytes. The machine was shared, and its speed swung by two times, so the variants take turns batch by batch on one core. The figures are means of three runs.

| Variant | `Engine.receive`, µs | A step that sends a batch, ms |
| --- | --- | --- |
| 9475897 | 170 | 7.34 |
| All the changes (e084528) | 148 | 6.36 |
| All but pinning | 157 | 7.03 |
| All but unpacking in one call, and the search for copies | 157 | 6.57 |
| All but prefetching | 155 | 6.38 |

- **Pinning** saves 9 µs an answer and 0.67 ms a batch. Numba types and unboxes each array of a tuple at every call, and one level of a tree passed well over a hundred. `pinning.py` does that once.
- **Unpacking in one call** saves 9 µs an answer. **Searching for a copy** 64 tokens at a time saves 0.2 ms a batch.
- **Prefetching** a node's belief and candidates saves 7 µs an answer. An earlier try, with the candidates alone, had shown nothing.
- **No step** follows an answer unless it may decide a token, halts a session, or brings a deadline forward. With 12 firms, a real coordinator takes 0.1 idle steps an answer, against 0.4 to 0.8 at 5b9b6e0.
  That saves about 20 µs an answer (6 to 54) on the path below.

With a drafter in its own process (`small-drafter`), an answer went from 187 µs to 162, an idle step from 69 µs to 58, and a batch from 3.66 ms to 3.24.

| Tried and dropped | Why |
| --- | --- |
| All the scores of an answer in one vectorised loop, with gathers | From 1% worse to 6% better than prefetching alone, for five more arrays |
| Sparing the division in the streams' `range` | 1%, within the noise |
| Decoding a column's low bits in a loop of their own | Not vectorised: 9.5 ns an entry against 8.6 |
| Keeping the n-gram drafter's counts of a prefix between levels | Not built: counting is only 1.5 of a guess's 9.5 µs |

## What it came to

**An answer.** This is processor time from a TLS socket to the end of any step that follows, for recorded answers that decide nothing. They come at least 0.3 ms apart, so the process sleeps between them.
The three commits took turns on one core. Each cell lists its runs, in µs.

| Lists | 5b9b6e0 | 9475897 | Now | Saved since 5b9b6e0 |
| --- | --- | --- | --- | --- |
| 61 | 294, 319, 354 | 270, 261, 311 | 219, 250, 261 | 22 to 26% |
| 115 | 238, 440, 283 | 216, 365, 279 | 184, 303, 224 | 21 to 31% |
| 115, another recording | 312, 292 | 399, 312 | 300, 250 | 4 to 14% |
| 200 | 413, 411 | 402, 339 | 328, 304 | 21 to 26% |
| 375 | 509, 572 | 489, 442 | 391, 369 | 23 to 35% |

Two real clusters of 12 firms and 16 lanes, side by side on three cores, agree. From decrypted bytes on, an answer took 299 to 340 µs at 5b9b6e0 (52 lists), and takes 250 to 284 (46 lists). Their slowest 1% were within 1% of each other.

I had guessed that a small answer's cost was Numba's dispatch. But the same calls cost about twice as much after a sleep as in a loop, which points to cold caches, and no part is large. Of 310 µs for 40 lists:

| Part | µs |
| --- | --- |
| Waking, the socket and TLS | 80 |
| Frames and the link's bookkeeping | 29 |
| The three kernels, with their calls | 77 |
| Python in `Engine.receive` | 112 |
| Steps | 11 |

So half would take either compiled bookkeeping, or several answers for each wake-up, which would delay the one that decides a token. With four servers a firm, [spans](spans.md) save more, by making the answers fewer.

**A batch.** Milliseconds for a step with the `public` drafter, in turns. The recordings differ, and 5b9b6e0 has only 15 to 24 batches in a row.

| Guesses | 5b9b6e0 | 9475897 | Now |
| --- | --- | --- | --- |
| 177 at 5b9b6e0, 162 since | 5.57 | 7.56 | 6.31 |
| 257, 247 | 7.06 | 9.28 | 7.69 |
| 355, 345 | 8.31 | 10.11 | 8.48 |

In the two real clusters, with about 50 nodes a batch and the writes included, it was 3.0 to 3.3 ms at 5b9b6e0 and is 3.4 to 3.9.
Of all steps' time, 35% is the drafter's own scoring, 9% weighing its guesses, 5% the survey and 4% the proofs. No other line has 4%; about a third is small NumPy calls in planning and placement.

**A worker** takes 0.13 ms to apply a batch. Choosing a pass (0.8 ms) and encoding its answers lie within the pass's time. It was left alone.

## The link emulator

On one machine every message also crosses the emulator. With 576 links and 19,000 messages of 1.5 KB a second, which is about what 24 firms of four servers send:

| Emulator | Microseconds a message | Busiest process, cores | A round trip's median excess |
| --- | --- | --- | --- |
| Before | 38 | 0.72 | 2.0 ms |
| No closures for a segment | 30 | 0.57 | 1.4 ms |
| The same, in three processes (0f710dd) | 42 | 0.28 | 1.2 ms |

Half of the cost is system calls, so only more processes could lift the ceiling. They share the ingress cap through memory, and on a quiet machine it held at 999 to 1,001 Mbit/s.
On a busy one its test once read 1,058, probably a reader catching up on its sockets. The test now waits for a steady reading, and also holds the whole transfer to the cap.
