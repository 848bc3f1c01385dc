# What an answer costs its coordinator

## The problem

With 96 firms, half a core of each coordinator went on 1,200 socket reads a second, and four servers a firm make as many links. The goal was to halve the cost of an answer.

I expected the cost to be in each read: TLS, frames and Python calls. It was in each *entry*. An answer is 12 KB, some 3,000 entries, and a coordinator gets three million entries a second.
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

## What it came to

The goal is not met. `Engine.receive` alone, with 24 stand-ins in one process, took about 37% less for answers of 470 lists and 30% less for 100. Those are ratios to the engine's step in the same run, since the machine's speed wandered by a third.
On the cluster, from decrypted bytes to a filed answer, the six coordinators took 450 to 580 microseconds before and 370 to 450 after, by the clock on the wall and for somewhat larger answers.
What is left has no large part. With four servers a firm an answer is 2.7 KB, and the engine's step and its writes to 96 sockets cost more than the answers do.

A worker's end of a link was under 5% of a core, nearly all of it applying edits, and was left alone.

## The link emulator

On one machine every message also crosses the emulator. With 576 links and 19,000 messages of 1.5 KB a second, which is about what 24 firms of four servers send:

| Emulator | Microseconds a message | Busiest process, cores | A round trip's median excess |
| --- | --- | --- | --- |
| Before | 38 | 0.72 | 2.0 ms |
| No closures for a segment | 30 | 0.57 | 1.4 ms |
| The same, in three processes (0f710dd) | 42 | 0.28 | 1.2 ms |

Half of the cost is system calls, so only more processes could lift the ceiling. They share the ingress cap through memory, and on a quiet machine it held at 999 to 1,001 Mbit/s.
On a busy one its test once read 1,058, probably a reader catching up on its sockets. The test now waits for a steady reading, and also holds the whole transfer to the cap.
