# Carrying real state between twins

The aim: two servers carry 10 Gbit/s on loopback while their passes slow by under 5%, and large parcels delay no beat.
**The rate and the 5% are not reached.** The best run carried 8.5 Gbit/s, with passes 5 and 8% slower. The only machine had 32 virtual cores and a load average of 29 to 135.
On a quiet machine with six free cores, `python -m enbanc.lab.bench.twins` settles it.

## The problem

At 34f39db a parcel travelled inside a beat, on one asyncio connection, and could hold a whole window: 1 GiB. That suits a stand-in's four bytes a token.
The benchmark has 128 KiB a token, offers 10 Gbit/s, and streams 512 MiB of weights in each pass. The first parcel held the sender's event loop for 4.3 s, the link timed out, and nothing arrived.

## Options

One run of two rounds each. CPU seconds are per gigabyte used, outside the model's thread.

| Option | Load | Gbit/s | CPU s/GB, sender + receiver | A pass's CPU time, sender and receiver | Longest hold of a loop |
| --- | --- | --- | --- | --- | --- |
| In beats | 45 | 0 | | | 4,317 ms |
| Two pipes, decrypted in threads | 134 | 2.3 | 1.3 + 2.7 | +1.9%, +4.4% | 29 ms |
| Three pipes, decrypted in processes (chosen) | 124 | 1.9 | 1.4 + 3.0 | +5.8%, -1.6% | 75 ms |
| A bare blocking TLS socket, for comparison | 99 | 3.5 to 4.2 | 0.8 + 1.25 | | |

Later the load fell from 80 to 29, with 4 to 23 tasks runnable:

| Decrypted in | Offered | Carried | CPU s/GB | A pass's length, sender and receiver | Longest hold | Alarms |
| --- | --- | --- | --- | --- | --- | --- |
| Processes, three rounds | 10 | 8.5 | 1.6 + 3.3 | +5.2%, +8.4% | 16 ms | 0 |
| Processes | 12 | 4.6 | 1.6 + 4.9 | +9.4%, +2.8% | 35 ms | 0 |
| Processes | 6 | 3.9 | 1.6 + 5.1 | +13.7%, +4.9% | 51 ms | 0 |
| Threads | 12 | 4.8 | 1.5 + 2.2 | +2.3%, +21.4% | 18 ms | 0 |

Why the slower runs fell short, even of 6, is not known. The receiver's CPU rose in them. One untested guess is page faults, since each parcel gets fresh memory; a pool of buffers is the next thing to try.

These tables cannot tell threads from processes, and the threads use less CPU. What decided is the interpreter lock. Python's `send` encrypts all of 16 MiB in one call without it. But `recv_into` returns one record of 16 KiB,
so 10 Gbit/s takes the lock 76,000 times a second. A back end that drives an accelerator spends its pass in Python. One connection, three times each, alternating, at a load of 130:

| Decrypted in | Gbit/s beside an idle thread | Beside a thread that runs Python | That thread's share of a core |
| --- | --- | --- | --- |
| A thread | 3.9 to 4.3 | 0.9 to 1.3 | 56 to 68% |
| A process, read 4 MiB at a time | 2.1 to 3.9 | 1.6 to 3.1 | 71 to 92% |

So the sender has threads, and the receiver has a process for each pipe and pays one more copy. Three pipes is arithmetic and not a measurement: about 4 Gbit/s each here.

Not tried: a key from TLS and our own AES-GCM in large blocks, which is a protocol of our own; and calling `SSL_read` from a kernel, which needs a pointer from inside CPython.

## The rest of the design

- **Order comes from the beats.** They announce every parcel, so pipes need no numbering, and the injected charge and the window work as before. Parcels up to 128 KiB stay in the beat, so stand-ins never open a pipe.
- **One port.** A pipe's first byte tells it from TLS, before a library takes the socket. Its ticket comes once in the clear, so that a stranger starts no process, and again inside TLS, so that nobody on the path can cross two pipes.
- **Bounds.** A parcel is 16 MiB, so that packing, sending and absorbing overlap. A sending is 256 MiB for a mirror and twin, since a pass's answers wait for its packing.

## The model's own copies

The benchmark's model passes states by reference, as an accelerator's copy engine would. One that copies on its own thread pays for that whatever the transport (`--copy`).
For SmolLM2-135M-Instruct, with 45 KiB a token, on one thread, in CPU time, over 360 tokens:

| | µs a token | s/GB |
| --- | --- | --- |
| Reading | 2,300 to 2,400 | |
| `export`, joining what `save` gives | 15.6 | 0.34 |
| `export`, straight into the parcel (chosen) | 12.2 | 0.27 |
| `absorb` | 15 | 0.33 |

That is under 1% of the reading that makes those states. At 10 Gbit/s it would be a third of a thread, but this back end cannot make states that fast. Three sessions of that model crossed the pipes and gave the same bits.

## A wrong guess

Early runs cost up to 13 CPU s/GB, and I blamed the lock. Counting showed that only 37% of what was sent was used. A request that is repeated for want of progress makes the sender start again from there, so on a full link
what is on its way goes twice. For the runs above, the benchmark kept requests from being repeated. Its figure of 84% used, in both runs above, counts what is still on its way at the end as unused.

## With requests repeated

A repeated request no longer restarts the sender, so the benchmark lets them be, and 93 to 97% of what is sent is used. It also has a worker's allocator settings now. The aim is still not shown.
On eight cores that others used too, at a load of 35, a pair carried 6.4 Gbit/s for 1.2 + 2.7 CPU s/GB. Passes took 7 and 3% more CPU time, and 45 and 40% longer.

I tried a buffer of 4 MiB between a decrypter and its reader, with pieces of 512 KiB and those allocator settings. At a load of about 100 the receiver used 1.95 and 1.35 CPU s/GB with them, and 1.49 and 2.00 without.
That shows nothing, so the buffer and the pieces were not kept.
