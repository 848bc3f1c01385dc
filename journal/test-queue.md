# One queue for the tests

At 15a38c7f, CI took 35 to 52 minutes on 32 cores, and two of four runs failed for one test that was starved. It ran four stages in turn, ordered by guessed weights. Each heavy
file waited at one lock for idle time, and each of 42 processes collected every test again, for 19 s. [Starved-ci](starved-ci.md) tells how it came to that.

The figures are single runs on 10 to 28 cores of a machine with 32, beside other work, at a load of 40 to 100.

## Where the time goes

The first guess was that most heavy tests wait, so that many could share a core. That was wrong: 5,468 tests took 26,950 processor seconds, with all their processes, and a heavy test keeps
1.5 cores busy on average. A chaos run of the store keeps 3.6. So 32 cores need 14 minutes at the least, and the quick tests' 3,100 s need 97 s.

Of 10,600 s that were sampled among the longest files:

| Process | Share | Of that, in its first 6 s |
| --- | --- | --- |
| The tests' own, with the simulation | 32% | 11% |
| Store nodes | 20% | 32% |
| Their PostgreSQL, etcd and Patroni | 15% | 54% |
| Workers, coordinators and gateways | 16% | 53% |
| `up` | 4% | 46% |
| SQLite's executors | 3% | 88% |

## The design

The tests are collected once, and each job is a fork. Short files of a folder are joined, to share its store or cluster, and a long file is cut. Jobs start longest first, while
their reservations fit: their recorded use, and a fifth more for heavy ones. Replaying the record for 32 cores gave 19, 21 and 22 minutes with a tenth, a fifth and three tenths to spare,
when it still held 3,000 s of guesses. The quick tests gave 106 s. Neither figure has the installing (96 s in a fresh clone) or the collection (15 s).

| Question | Options | Choice |
| --- | --- | --- |
| Pin each job, or only count cores? | Pinned to its mean of two cores, a cluster starts its six nodes on two. Transformers' threads, Numba's, the reference's processes and the link emulator's would also shrink, so tests would cover other code | Only count. Pinning was not run: 747 of the longest tests on saturated cores, and 772 on ten, had no failure from starvation without it |
| How do jobs share a busy moment? | All test processes and their stores had one session, which Linux gave one share | Each job has a session of its own |
| What if the record is wrong, or the host takes cores? | Trust it, or look | A heavy job also waits until its cores have been idle for half a second, unless under a third is reserved |
| When do timed tests run? | First, beside the rest, they would share the disk with dozens of new databases | Last, side by side, on eight cores each. That takes about a minute |
| xdist | Its workers each collect, and it deals tests to processes, not cores | Removed |

A keeper process adopts each job's orphans. That is how `pg_ctl`'s servers are counted, and nothing outlives its job.

What failed on the way:

- pytest replays every earlier warning to a new plugin. Each fork sent them back, so they doubled with every job, and the parent reached 24 GB.
- Starting pytest's capture anew in a fork left Transformers' logger with the parent's file, which was printed after the last line. The fork now swaps the files under the same descriptors.
- Cutting `test_failover.py` made a test the first on its store that had never been first. On two busy cores the store took longer to form than the 15 s that opening it allows. The
  fixture now waits until it is healthy, for every file. Tests that share a file's fixture are also no longer parted, or each new record would cut them in untried places.
- That failure's logs were gone a minute later, since pytest keeps only the last three runs' folders. The queue now has a folder of its own.
- `compileall -j 0` takes 19 s over an installation that is already compiled, and 1.3 s without `-j`. Batches through `xargs` took a first `./run test` from about 105 s of installing to 82.

## Cutting the work

| Idea | Measured | Done? |
| --- | --- | --- |
| Copy a migrated SQLite store | Opening costs 0.21 s against 0.33. For 900 tests that is 3 s on the clock | No |
| Share Chromium | Launching and closing cost 0.7 s, and a page in a new context 1.4 s either way. It would save 0.5% | No |
| Copy stopped store nodes | Three new ones serve after 5.6 s and 16 processor seconds, of which `initdb` and the copies are about 4. A copy needs new addresses, so it would test a move | No |
| Start `shared_cluster` and the shared store less often | They cost 16 to 20 s each | Their tests are joined into few jobs |
| Fork nodes from a warm process | Imports are 0.7 to 1.2 s of a start. Tests signal real processes and set their environment | Not tried |
| An idle store node | Three take 0.65 cores. The profile is flat but for counting resent segments, which reads every connection of the machine: 12.8 ms with 1,200 | 8.3 ms |

## `--changed`

Imports alone select 43% of the tests for the median commit, and miss child processes. Python 3.11 has no tracer that turns itself off for a function once it has been seen, and killed nodes could write no
report. So `--record-reach` compiles a copy of the source in which each function sets its file's byte in a mapped file. The quick tests took 9% more processor time with it, on cold caches.
CI does not record unless asked, so that it tests the source as it is.

The first version marked a function that the worker hands to `numba.cfunc`, and no worker started. Files that import Numba now get no marks, and count through imports, as constants do.

For a change to one function in each of 132 files drawn at random, the record selected a median of 19% of the quick tests' processor time, and 59% or less for nine in ten. The marks alone would give 9%;
the rest is caution about what runs during an import. Choosing takes 5 s.

## Still open

`test_no_lost_row_changes_an_answer_and_each_comes_back[replicated]` once got 503 `isolated`, outside this queue and at a load of 60. Its puppet coordinator reports only once, so 1.25 s without
an answer from the store is enough. Why the store was silent was not traced, and the test is unchanged.
