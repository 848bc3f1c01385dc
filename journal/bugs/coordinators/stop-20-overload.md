# STOP-20: an overloaded machine collapsed the cluster

**The collapse did not show again. Needless moves did, and are mended only in part.**

**Found** by a model that read the journal for faults that it admits. In [an early run](../../outside-check.md) with 24 firms, clients got
901 tokens in about 240 s and no session ended. That load had not been tried since.

**Three firms.** At `7c3adbb`, three firms, six coordinators, two gateways, the replicated store and 400 clients were all pinned to two cores.
Other work shared those cores: the load average of the 32-core machine was about 75 to 90. The firms had round trips of 10, 25 and 40 ms,
passes of 20 ms plus 10 µs a token, and no stalls. The kernels were compiled beforehand.

```sh
taskset -c 28,29 enbanc bench peak --conditions three.json --up '--coordinators 6 --gateways 2 --store postgres' --seed 1 --compare 3
```

| Figure | Seen |
| --- | --- |
| Tokens a second, in all | 1,191 |
| For one session: median, slowest 1% | 3.0, 1.8 |
| Sessions finished, and unfinished when the run stopped | 367, 248 |
| First token: median, p99 | 15 s, 32 s |
| Longest pause: median, p99 | 3.7 s, 8.7 s |
| Sessions taken from coordinators that were alive but silent | 112 |
| Sessions compared with the reference, and wrong | 3, 0 |

So overload still passes for death, and sessions move needlessly, but text kept coming.

A first attempt on one core was stopped before any client ran, because it was still compiling kernels after about three minutes.

**Twenty-four firms.** The same command ran under the `reference` conditions on four cores, which other work shared. All but the first run had a window of 45 s, and their moves are counted from the logs, warm-up included.

| Code | The machine's load, roughly | Tokens a second | Longest pause, p99 | Moved as `cut_off` | As `silent` |
| --- | --- | --- | --- | --- | --- |
| Before | 60 | 2,139 | 7.2 s | 380 | 0 |
| Before | 60 | 1,530 | 13.0 s | 642 | 123 |
| Before | Not noted | 1,957 | 7.2 s | 259 | 0 |
| After | 80 | 1,868 | 7.3 s | 0 | 0 |
| After | 150 | 800 | 20.0 s | 119 | 425 |

**Cause.** Every event loop lagged by 0.2 to 0.8 s, so echoes were often 0.6 to 1.2 s old. That counted as a lost link whenever any other coordinator happened to have a fresh one. Heartbeats were late likewise.

**Fix.** An echo or a heartbeat gets longer by four times the lag, which the coordinators already measure and tell each other.

**Test.** `test_echoes_that_overload_delays_move_nothing_but_a_real_cut_does`, and its twin for heartbeats. Both failed without the fix.

**Cost.** Under overload a real cut or freeze is found later, by about 1.2 s at a lag of 0.3 s.

**Still open.** At a load of 150 sessions still moved, and text kept coming. A coordinator that gets no processor for seconds writes exactly what a frozen one does, which is nothing, and a frozen one must be replaced.
The old code was not run at that load, and one run without moves is little evidence.

[A later rule](../../takeovers-back-off.md) allows 4 s where the judge stutters too. `test_a_coordinator_that_overload_silences_for_over_four_seconds_keeps_its_sessions` shows what is left, with a silence of 4.5 s; it passes with 3.5 s.
No longer patience was tried, since it would lengthen every real freeze's pause by as much.
