# Showing a large cluster on one machine

Full scale is 720 servers and 3,000 sessions, which need about 150 busy cores. Borrowed machines are slow to get and spoil easily, and most questions are about one part: a coordinator among many servers, or the gateways and the store under full load.
So the lab has [hollow nodes](../docs/local-cluster.md#hollow-nodes).

## What a prototype had shown, at 15a38c7f

It patched the real classes from outside, on 16 cores of a shared Xeon. Most figures are from one run of 8 to 20 s.

| Case | Result |
| --- | --- |
| One coordinator, 100 sessions, 24 firms of 1, 4 and 30 servers | 0.65, 0.97 and 1.0 core; 2,381, 1,759 and 749 tokens/s |
| The same, idle | 0.10, 0.16 and 0.32 core |
| The mesh of 30 coordinators and 720 servers, 21,600 links | Never whole, even idle: links timed out faster than they were made |
| The same nodes in ten cells | Up in 28 s, at 0.15 core a coordinator |
| 30 coordinators that invent 23.5 tokens/s for 3,000 sessions, six gateways, PostgreSQL | 66,600 tokens/s. Gateways 3.2 cores, the primary 4.8 |

## Servers

| Option | For | Against |
| --- | --- | --- |
| A process for each | It is the real thing | 157 MB each, so 110 GB for 720 |
| One event loop for many, with the pacer and the twins' network replaced (the prototype) | 720 idle ones took 6 GB and 1.7 to 2.5 cores | A stall did not stop heartbeats, so no twin ever raised an alarm. Servers shared one model's caches. It patched five internals of the worker, which the next redesigns change |
| **A thread and a loop for each** | The worker is unchanged, so stalls, twins and probes are real, and the text is the reference's | 720 idle ones take 22 GB and 4.3 cores. They share the interpreter's lock |

We chose threads, since a rig that hides stalls would mislead exactly where cells must be judged, and one that patches internals would be out of date at once.
On a machine at twice its load, 720 servers in 24 processes, with one coordinator and no links between twins, were ready in 44 s. The idle coordinator took 0.33 core, as in the prototype.

## Coordinators

`HollowEngine` is the engine with `open`, `close` and `step` replaced. It writes real words, since the search index's cost depends on them, in runs of the size that real rounds give.
The prototype used one firm and multiplied its provenance by 24 inside the store's code. Here the roster has all its firms, served by hollow servers that stay idle, so the store is untouched.

The manual's command ran once at 042c7685, on 32 idle cores with a window of 30 s. It wrote 69,700 tokens/s for 3,000 sessions. The three store nodes took 6.4 cores, six gateways 4.5 and 30 hollow coordinators 4.4.
Two things are wrong at that size, though 40% of the machine was idle: 1,370 of 8,182 sessions were told to queue, and 349 moved because their owners were taken for cut off. The second has [a likely cause, which is mended](cells.md#sessions-that-moved-for-no-cause).

Invented text must never pass for a firm's. So a directory is for one kind of coordinator for life, the command runs only in a directory that is marked, and it takes no outside database.

## STOP-96

`enbanc up` counted ready links in `/metrics`, which sums them by server above 1,000. It then waited for ever. It now reads the status, which gives each server's number of coordinators at any size.
`test_a_cluster_of_over_a_thousand_links_becomes_ready` has 1,020.
