# Checking the promises

## The problem

The text is a pure function of the request. That makes a wrong token easy to see, and it hides other faults: a token that
was acknowledged and then lost is simply written again, the same, after the crash. A check that only compares the final
output with the reference would pass a build that acknowledges before it writes. So the checker also reads sessions back
straight after commit events, and each of four broken builds has to fail it.

## Cutting one node off on one machine

| Option | Outcome |
| --- | --- |
| The link emulator's cut | It covers only firms' links. Routing feeds, PostgreSQL replication and etcd through it would have changed the system under test. Not built. |
| A firewall rule on loopback, by cgroup or group id | It needs a hook in the supervisor, and new outgoing connections are hard to attribute. Not built. |
| A network namespace for each machine, and `ip rule ... blackhole` in a router's namespace | Chosen. Drops are silent and one-way cuts are one rule. It runs the same several-hosts layout as real machines do, and it worked as the user `nobody`. |

For a wrong clock I tried libfaketime 0.9.10 first. With `FAKETIME_DONT_FAKE_MONOTONIC` and an offset of +600 s,
Python's `time.sleep` raised `EINVAL`. Faking monotonic time too would have been a fault that no machine has. A preloaded
library of 45 lines replaced it.

## Losing power on one machine

The first version kept disks in memory and only killed processes, which cannot tell a flushed write from any other. Now a
disk is ext4 on a loop device, and power fails through the shutdown ioctl that skips the journal's flush. A build with
`synchronous = OFF` then lost its users and sessions, and the checker said so.

That work showed a hole in my own checker. It read a session only after a commit event, so tokens lost in a failover would
have been written again before anybody looked. It now also reads sessions while they stall (59bb5fe).

## Faults inside a node

Kills at an exact point of a commit, bad answers and broken builds are patched in by a `sitecustomize` module that only
the tests put on the path. The product has no switch for any of them.

The broken build that accepts stale answers passed the checker at first. The stale list went into the table, but the true
one then contradicted it and the session rested for 5 s: a pause of 5.3 s and no wrong token. I had not counted on that
second guard. The broken build now removes both.

The build without fencing was caught only by luck, and one CI run missed it. The text is deterministic, so a stale write does
harm only if it reaches a session that is still open and has moved on. Sessions at that size last about as long as the freeze,
and on waking the old owner's heartbeat races its write. Now a patch holds one write until the heir has made it, and holds
the heir until the late write has arrived (0164256). The early acknowledgement was a race too, between a read and the next write,
so it now meets an absent firm, when no next write comes. In ten runs on six overloaded cores each of the five broken builds was
caught ten times, and the sound build refused the late write ten times. Stale answers are still caught by frequency and not
by construction: 6 to 15 breaches a run.

## Covering every token

A run of ten minutes at 400 sessions writes millions of tokens, and the reference needs 24 dense rows for each. Sampling
sessions would leave most of those that met a fault unchecked. So each lane repeats two requests. The reference computes
the longest run of each, and every other run must be a prefix of that one. Caches are per session, so a repeat is no
cheaper for the cluster.

## Two harnesses

`enbanc chaos` and the [outside check](outside-check.md) each had about 1,500 lines. The second is worth having only because a mistake in our client, our parser or our
reading of a promise cannot be in it too. How a process is killed decides no verdict, so that part need not be twice.

| Part | Now | Why |
| --- | --- | --- |
| Clients, the record, the parser of streams, the rules | Two of each. A test fails if the outside ones import anything of ours | This is the independence |
| The product's own parsers, in the client and the benchmark | One, `client/sse.py`. The page has its own, in JavaScript | |
| Starting `up`, reading its manifest, cutting a firm's link | One, `lab/cluster.py` (d08518a) | |
| Freezing and killing a node with its children | One, `lab/processes.py`, where there were four | The outside check's was the strictest, so it stayed: it waits until each process has stopped, and looks again for new children |
| The lists of faults | Two | One needs a network namespace and a disk for each machine. The other holds a firm away while sessions are read back, which is part of its judging |

Running the outside clients against the namespaces would have removed one list, and was not built: each of its faults would have had to learn to hold a firm away.

## The time of CI

CI took 1,576 s on 32 cores. Ten processes took whole files in order of their number of tests, so single tests of 300 s and more began last, and the simulation had a stage to
itself. A profile of the simulation was flat, so nothing was to be gained inside it. Now `tests/order.py` deals the longest tests first, and the simulation, which has no real clock, runs
beside the rest at a lower priority. It is not the lowest, which on a full machine could starve a test into its time-out.

## A check that could not fail

The simulation excused a failure for a disclosure cap if any server of that firm had ever had a low one. It now asks whether a better server was connected when the answer came.
That alone caught neither of two builds that I broke for the purpose, in 300 storms: a capped server seldom withholds beside a connected twin. A schedule made of
nothing but such pairs catches both within 25 seeds. The build that never refers a session changes no token, since the session is moved as if its server were faulty, so that move is what the test forbids.

## What the checks found

| Check | Fault | Fix |
| --- | --- | --- |
| A worker replays its first answer ever | An answer for another connection was counted as stale and ignored. The answer that it replaced never came, and all sessions waited for ever on a link that looked healthy. | It ends the connection (a49079d). |
| A worker with two pieces of its tokenizer swapped | It was served, because only the card's fingerprint was compared. The text was still right. | Loading compares the file with the card (a6dfcd7). |
| Reading the record of a gateway's cut, at 400 sessions | About 220 requests that moved to the other gateway at once took a median of 1.1 to 1.3 s to be answered, against 0.6 s for 67. | Look-ups share queries (698e7b9). See below. |

The simulation and the fuzzing found no fault in the product, under lockstep or under run-ahead.

## Runs

| Size | Code | Coordinator | Gateway | Store primary | Promises |
| --- | --- | --- | --- | --- | --- |
| 12 sessions, 2 firms | lockstep | 1.0 s | 0.4 to 1.6 s | 2.4 to 2.7 s | held |
| 6 sessions, 2 firms, a busy machine | run-ahead, with the takeover back-off | 0.4 to 1.8 s, once 4.7 s | 0.6 to 1.6 s | 2.5 to 3.2 s | held |
| 400 sessions, 24 firms | e279b3f | 2.0 to 3.1 s | 1.9 to 4.8 s | 3.1 to 4.5 s | held |

The 4.7 s came at the fourth fault of a coordinator in about a minute. [The back-off](ownership.md) could do that.

Two earlier runs at full size had two servers for every firm, and shared the machine with other work at load averages of
118 and 230. I stopped them before they gave a verdict. In the first, the two starved coordinators took sessions from each
other 33 times, which led to the back-off. Since then a second server for every firm is an option.

## A gateway's clients move

In the record of one cut, clients gave up the gateway after 1.0 to 1.2 s, and the other answered their streams up to 1.9 s later.
Opening a stream is three reads. On the replicated store each read is followed by a replicated write that proves it durable, and
six run at a time, so 200 clients queue for 600 of those. I counted this from the code and did not profile it.

| Option | Outcome |
| --- | --- |
| Remember keys and sessions in the gateway | Not built. Revoking a key would no longer be immediate. |
| One barrier for the reads of many connections | Not built. It must be shown to have run on the very server that each read saw, which adds to the safety argument. |
| Callers who arrive together share one query, and nobody joins one that has begun | Chosen (698e7b9). The store's guarantees are untouched. |

Afterwards the other gateway answered 0.2 to 0.6 s after the clients retried, and the pause was 1.9 to 2.3 s against 4.0 s. The
later figures are from separate machines, so the comparison is not clean.

## On separate machines

Six runs at 400 sessions gave [the table](chaos-runs.md). What they taught:

- **One of two servers.** On one machine the longest waits came seconds after the fault, and were as long as those with no fault: 22
  firms had one server and stalled. With two servers for every firm the five ways cost 1.1 to 1.4 s, against 1.0 s with no fault. With the
  next scheduler (04584fd) they cost 1.5 to 2.8 s, against 1.7 s. After one return, first tokens took 2.6 s against the usual 0.6 s, and throughput
  halved for 2 s. I guess that a server which is still reading prompts counts towards the quorum of a round, and have not shown it.
- **A node that never rejoined**, because [a rewind hung](failover.md). I ended the rewind by hand to go on. `chaos check` still said
  that nodes rejoin, since it learns of that only from the episodes that it is given.
- **My own mistake.** To make an old disk I froze a standby for the 3 s of the copy, while the other was frozen to lag. That is two
  nodes lost, and with the two elections that followed it cost 10.8 s. With the copy made beforehand it cost 1.1 s.
- **The first power cut** cost about 35 s after its end and the second 12.8 s. The first restart was also an upgrade to code in a new
  folder, which compiles the kernels again.

## What `enbanc chaos` counts as a breach

| Promise | Breach |
| --- | --- |
| Saved before told | A session that is read back has fewer tokens than its client was told of. Reads follow up to 20 commit events a second. Stalled sessions are read too, since a lost token shows only until it is written again. |
| Never lost or changed | Any such read, or the read of every session after the last fault, differs from the stream. A user's history has a session too many or too few. |
| Only grows as a prefix | A commit does not start where the last one ended, on whichever connection and gateway. |
| Equal to the reference | Any token or text differs from `enbanc reference`. |
| Every firm is heard | A token arrives while a firm is away, later than it could have been in flight. Provenance, read for 100 sessions, lacks a token or a firm, or credits a server that was down. |
| Carries on unaided | A session fails or does not resume, a request gets an error other than 429, 503 or (for a write) 504, or a node does not rejoin. |

The requests are those of `peak`. Each lane repeats its first two, so that the reference can cover every token of a long
run. Clients retry with the same idempotency key and resume with `after`. Like clients behind a load balancer, they leave
a gateway whose `/health` fails or has not answered for 1 s. That second is part of every pause that involves a gateway.

### Machines that half work

`--store postgres --faults half` runs these seven, which their roles alone do not select. During each it runs `enbanc status`, and prints the answer and its time.
On one machine a slow disk is imitated by delaying each flush.

| Fault | What happens | Goal, s |
| --- | --- | --- |
| `primary-cut-from-clients` | The primary is cut from gateways and coordinators, but not from its standbys. | 8 |
| `gateway-cut-from-store` | One gateway is cut from the store only. | 3 |
| `primary-power-slow-heir` | A standby's disk does 100 operations a second, and the primary loses power. | 8 |
| `standby-power-slow-twin` | One standby's disk does 20 operations a second, and the other loses power. | 5 |
| `primary-lossy` | A fifth of the primary's packets are lost. | 6 |
| `standby-power-both` | Both standbys lose power. The pause counts from their return. | 6 |
| `primary-full-standby-down` | A standby is down, and the primary's disk fills. The pause counts from when space is freed. | 6 |

### The other checks

| Tests | What they show |
| --- | --- |
| `tests/promises` | Each promise on real processes, through HTTP only. The coordinator is killed before a commit, with one in flight, inside its transaction and after it. |
| `tests/oracle` | A plain Python oracle, written from the decoding rule alone, agrees with the reference. Tokens follow the tempered blend and are independent. |
| `tests/simulation` | The real engine, scorer, session logic and SQL without sockets: 2,000 seeded schedules of lost, repeated, reordered, replayed and late messages, takeovers, commits in doubt and crashes, and a crash at every step. A seed also draws the users, the firms' room for sessions and each server's cap. Every frame decoder is fuzzed. |
| `tests/chaos` | The whole table of faults at a small size. It judges promises and not pauses, since a test machine may be busy. |
| `tests/sabotage` | That the checks catch the broken builds below. |

| Broken build | Must be caught by |
| --- | --- |
| It acknowledges before the write, blends without one firm, accepts stale answers or has no fencing | `enbanc chaos` and the simulation |
| Its store never flushes | `enbanc chaos` |
| It settles an append in doubt without its epoch, or lets a stale receipt drop a session adopted since | The simulation |

A freeze alone seldom ends in a stale write to an open session, so the test of fencing arranges one, which the sound build must refuse.

Compiled kernels do not check their indexes, so CI fuzzes the payloads again with the checks on. For a longer run:

    NUMBA_BOUNDSCHECK=1 ENBANC_CACHE=/tmp/checked FUZZ_ROUNDS=1000 ./run test tests/simulation/test_fuzz.py
