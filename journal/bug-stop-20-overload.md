# STOP-20: an overloaded machine collapsed the cluster

**Tried once at a smaller size, and it did not collapse.** Nothing was changed, and no test was added.

**Found** by a model that read the journal for faults that it admits. In [an early run](outside-check.md) with 24 firms, clients got
901 tokens in about 240 s and no session ended. That load had not been tried since.

**The trial.** At `7c3adbb`, three firms, six coordinators, two gateways, the replicated store and 400 clients were all pinned to two cores.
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

So overload still passes for death, and sessions move needlessly, but text kept coming. One run with three firms does not show that
the collapse with 24 is gone.

A first attempt on one core was stopped before any client ran, because it was still compiling kernels after about three minutes.
