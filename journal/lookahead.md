# A lone session's time outside the pass

**The problem.** With one session and no drafts, a token took 11.5 ms at `e57d2b1`, and its pass 6.7. Quicker passes make the rest weigh more.
On a busy machine, a token cost 3.6 ms of processor time in the coordinator, 1.6 in the worker's event loop, and 0.8 each in the gateway and the store. py-spy found no hot spot in them.

**The choice.** Hide that time. The firm has the session's noise, so it knows its own leader, which is the token if it is alone and often is otherwise.
Once that guess has been right, the pass's helper threads begin the next position at once. The caller's thread joins them when the question comes.
Any other call abandons the pass at its next stage, so a wrong guess delays a large model by a stage and not by a pass. Nothing more leaves the firm.
It applies only to passes of one position. The worker leaves a run of such passes out of its quickest pass, which coordinators plan by.

SmolLM2-135M at 8 bits, with a sleep of 4 ms for the coordinator, took a median of 16.1 ms a token with it and 24.8 without, in 12 turns each. **The load average was 140 on 32 cores**, so only the sign means anything.

## Sharing out a stage

Each variant ran the same passes in turn in one process, on four cores, at load averages of 54 to 107. The figures are median times against one shared counter.

| Variant | One row | 200 rows |
| --- | --- | --- |
| A share for each thread, with stealing | 1.17 to 1.26 | 0.92 to 1.04 |
| The same, prefetching its next weights while it waits, and with rows of its own in large passes | 0.99 to 1.05 | 0.86 to 1.04 |
| The same, stealing only after a wait (one run) | 1.08 | 0.88 |

Rows of one's own were kept, from 32 rows a thread. The rest was dropped: I had expected prefetching to hide the waits between stages, a third of a lone pass, but it only paid for the extra counters.
It may do better on quiet cores.
