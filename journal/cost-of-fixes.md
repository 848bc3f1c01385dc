# What the fixes after 0.4.0 cost

Each case ran three times on each commit, in turn, on a virtual machine with 32 AMD EPYC vCPUs that ran nothing else. Every run is here. Speeds are tokens a second for one session.
In a run with a star, the processors waited over 100 s in all for their host.

    ./run bench peak --conditions large-models --seed 1 --compare 3

| Commit | Slowest 1% | Median | First token, p99 | Longest pause, p99 | Processor time |
| --- | --- | --- | --- | --- | --- |
| 988ffa1c | 16.13\*, 20.10, 19.97 | 20.25\*, 23.03, 22.84 | 1.25, 1.20, 1.20 s | 1.04, 0.95, 1.05 s | 3,866, 3,985, 3,988 s |
| 51bb8d78 | 16.56\*, 19.14, 19.92 | 18.90\*, 21.69, 22.63 | 1.23, 1.19, 1.19 s | 1.03, 1.10, 1.08 s | 3,974, 4,125, 4,086 s |

No session queued, and none of those compared differed from the reference.

    ./run bench overload --conditions large-models --capacity 14 --seed 1 --compare 3

| Load, in capacities | Commit | Tokens/s in all | Slowest 1% after the first token |
| --- | --- | --- | --- |
| 1.5 | 988ffa1c | 8,212, 8,203, 8,290 | 11.2, 11.7, 10.9 |
| | fc19c493 | 8,164, 8,344, 8,400 | 11.9, 11.8, 11.9 |
| 3 | 988ffa1c | 9,354, 9,309, 9,404 | 11.5, 11.7, 11.7 |
| | fc19c493 | 8,816, 8,917, 9,115 | 12.3, 11.9, 12.0 |
| 10 | 988ffa1c | 7,640, 7,078, 7,284 | 11.6, 11.5, 10.7 |
| | fc19c493 | 6,773, 7,013, 7,284 | 10.8, 11.9, 11.5 |

Those under way are protected as before, and a full cluster writes about 4% less.

    ./run bench peak --conditions large-models --seed 1 --compare 10 --window 60 --up '--store postgres' --kill store-0

| Commit | Slowest 1% | Median | Longest pause | First token, p99 | Queued |
| --- | --- | --- | --- | --- | --- |
| 988ffa1c | 14.78\*, 18.81, 18.79 | 17.83\*, 21.46, 21.79 | 3.73, 3.29, 3.36 s | 3.38, 2.76, 2.70 s | 0, 0, 0 |
| eef3d79d | 16.45, 17.14, 16.02 | 19.25, 20.33, 20.27 | 3.08, 3.43, 3.57 s | 2.91, 2.97, 3.16 s | 84, 96, 103 |
| 6a03cde2 | 14.12\*, 16.73, 16.35 | 16.73\*, 19.69, 19.30 | 4.02, 3.37, 3.77 s | 2.64, 2.36, 1.69 s | 0, 0, 0 |

By the logs, the killed node was the primary in the first six runs. The last row ran alone on another such machine, with `--compare 3`, so its speeds are no comparison. No compared session differed from the reference. The queue was [STOP-79](bugs/admission/stop-79-failover-queues.md).

    ./run bench workday --conditions large-models --seed 1 --compare 3 --window 60

| Commit | Slowest 1% | Median | Tokens/s in all | First token, p99 | Processor time |
| --- | --- | --- | --- | --- | --- |
| 988ffa1c | 12.70, 13.37, 12.72 | 19.08, 19.34, 19.44 | 7,853, 7,862, 7,874 | 1.93, 1.99, 1.96 s | 3,158, 3,032, 3,029 s |
| 5c5c15ac | 12.06, 12.63, 12.99 | 18.68, 18.75, 18.96 | 7,577, 7,616, 7,706 | 2.04, 2.12, 2.25 s | 3,286, 3,241, 3,186 s |

No session queued.
