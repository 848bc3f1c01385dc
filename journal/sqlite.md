# SQLite beside a busy event loop

**Problem.** Gateways and coordinators share one SQLite file. A coordinator commits hundreds of sessions at a
time while its event loop is busy, and the last commit of a session is on the path of the headline number.

**Options.** One batch of 400 appends of 3 tokens, 15 times, with the event loop kept busy in slices of 2 ms
(commit ca24dd7; the thread ran the same `Executor` class; a shared 32-core machine).

| Where the statements run | Median | Worst |
| --- | --- | --- |
| A thread of the node | 2,876 ms | 77 s |
| A child process | 11 ms | 49 ms |

Python's `sqlite3` gives up the interpreter's lock at every row, in and out, and has to win it back from the
event loop each time, all the while holding the database's write lock. Packing a batch into one JSON argument
would have cut the number of handovers, but was not built, because a thread has a second fault: a node that is
frozen in the middle of a commit keeps the write lock, and so stops every other node. A child process finishes
the commit and lets go.

**Chosen.** A child process that imports only the standard library. Writers of different nodes queue on a
file lock, since SQLite's own busy handler polls with growing sleeps.

With an idle loop and 3,000 open sessions, at the same commit:

| Operation | p50 | p99 |
| --- | --- | --- |
| Create a session (400-token prompt) | 1.0 ms | 2.3 ms |
| 1 append | 0.5 ms | 1.1 ms |
| 50 appends | 2.5 ms | 6.1 ms |
| 400 appends | 13 ms | 18 ms |
| 3,000 appends | 61 ms | 130 ms |

The caller spends about 10 microseconds of CPU on each append of a large batch.
