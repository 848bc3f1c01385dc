# A worker's own processor time

**The problem.** With 96 workers on 32 cores, [they take about 16](reading-once.md#on-the-cluster), and the cluster is short of processors.
The aim was a quarter less for each token, with the same schedule. **The changes below give about a tenth.**

## Where it goes

`bench peak` with three firms of `large-models` and six coordinators, at e3bc456. A worker ran about 15 passes a second, and made 140 reads, 140 writes and 200 polls.

| By `perf` | Share |
| --- | --- |
| The interpreter | 36% |
| Kernels, with the stand-in | 33% |
| NumPy | 9% |
| Linux | 9% |
| libc, uvloop and TLS | 10% |

No line of Python stands out. Small steps cost far more than they look: encoding one answer took 130 µs, and a write 45 to 80.
I put that down to caches that are cold at each wake-up, and did not count misses. The link emulator took a fourteenth of what the workers did, so I left it.

## What each change gains

The machine was shared, and runs in turn differed tenfold in tokens. So each firm of one cluster ran another version: all three serve the same tokens at the same time.
Their round trips differ, so the versions changed firms between runs. Figures are a worker's milliseconds of processor time a second, over 18 s.

| Tokens/s, and load average | Before | Shared ticks | Fused steps | Both | And fused encoding and budget |
| --- | --- | --- | --- | --- | --- |
| 6,600, 46 | 160 | 154 | | 138 | |
| 2,200, 64 | 115 | | 103 | 100 | |
| 5,100, 77 | 107 | | | 102 | 98 |
| 560, 104 | 56 | | | 55 | 51 |

A fifth run, at 425 tokens/s, was too starved to give a window.

- **Shared ticks, 3%.** Every connection's heartbeat, the reports, the dialler and the settings had timers of their own phases. Now they fire together (`wire/ticks.py`).
- **Fused steps, 10% in the first two runs.** Following a work, planning a pass, and filling and checking parcels each made dozens of calls to NumPy on tiny arrays. Now they call a few kernels. The last two runs show only 4% for this and the ticks together.
- **Fused encoding and budget, 4 to 7%.**

`enbanc simulate` printed the same figures with and without the fused steps.

## Not tried

- Following all of a pass's works together at its end, with warm caches. It would put that time between passes.
- Fewer beats within a pass that overruns. That trades against false alarms.
- Scoring all coordinators' shares in one call to the model. Their tokens lie in different arenas.

Over a third of the event loop's time lies outside the handlers that I timed: in uvloop, TLS, and the futures and threads of each pass. Fewer messages are the likeliest way to the rest.
