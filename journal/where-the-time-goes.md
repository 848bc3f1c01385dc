# Where the time of `peak` goes

The aim is 3,000 sessions at the speed that 400 get. Before choosing what to speed up, we measured the main job as it stands, on one machine.
`enbanc bench` now prints this table with every run ([method](../docs/benchmarks.md#where-the-time-went)). The newest is [the table at ff680ba1](#the-table-at-ff680ba1).

    ./run bench peak --conditions large-models --seed 7101     # and 7102, 7103

The size is 400 sessions, 24 firms of four servers, six coordinators and SQLite, on 32 cores of an AMD EPYC. That is not full scale: 3,000 sessions need about 150 cores,
and the mesh of links that they would need cannot be held even idle ([hollow-lab](hollow-lab.md)).

## First, an honest benchmark

A probe follows every pass, and the injected delays did not charge for it. `fdf5c6c4` charges each call of a model as a pass, with its tokens and its chance of a stall.
The two commits ran in turn, with a 90 s window. All 300 compared sessions equalled the reference.

| Seed | 15a38c7f, probes free: slowest 1%, median | c54482c2, probes charged | Seconds that the cores waited for their host |
| --- | --- | --- | --- |
| 7101 | 16.4, 19.1 | 14.3, 16.5 | 117; 16 |
| 7102 | 18.9, 21.5 | 14.8, 16.8 | 3; 7 |
| 7103 | 12.5, 18.7 | 2.9, 14.2 | 281; 832 |

Only the second pair had a quiet host. There the probes cost 22%. An earlier estimate, which charged a plain 20 ms, gave 16.2. The real probe is dearer in two ways:
it can stall like any pass, and a server that has given state to a twin runs the full probe of 48 tokens, which here is nearly always.

## The table, at c54482c2

Seeds 7101 and 7102. The third run is apart, below.

**Beside the limit.** Every firm must compute each written token once, and 1.04 to 1.13 tokens of prompts that no cache held. At 60 µs a token and 100 sessions a server, that is all that any design must pay.

| | Tokens/s a session | |
| --- | --- | --- |
| The limit for any design and drafter | 78; 82 | Counted as above |
| This drafter, if every firm scores every tree at no distance | 42 | Estimated: 25 ms a call with its stalls, and the best threshold trees |
| The same with round trips, so two passes a round | 31.5 | Estimated |
| The same with a probe after each pass | 23 | Estimated |
| **Measured median** | **16.5; 16.8** | 4.8 times the limit's time |
| **Measured slowest 1%** | **14.3; 14.8** | 5.4 times |

**Phases of a request,** in seconds. Each column is the mean of 18 or 19 sessions.

| Phase | Typical | Slowest 1% |
| --- | --- | --- |
| Accepting and saving it | 0.02; 0.02 | 0.01; 0.01 |
| The queue | 0.01; 0.01 | 0.81; 0.61 |
| The firms' reading of the prompt | 0.57; 0.49 | 0.74; 0.66 |
| To the first token | 0.76; 0.64 | 1.69; 1.43 |
| Writing, for each token | 0.059; 0.059 | 0.066; 0.065 |
| Of the whole, waiting for a busy coordinator | 1.5%; 1.2% | 1.5%; 1.2% |
| Of the whole, waiting for the store's disk | Under 0.1% | 0.1% |

**Phases of a token.** This is how long a session's next token waited, from the one before it.

| Half of the firms had answered | 90% had | The last had |
| --- | --- | --- |
| 6.9; 7.0 ms | 16.7; 17.0 ms | 57.8; 56.7 ms |

**What the machines did.**

| Machines | Computing | Sending | On disk | Waiting |
| --- | --- | --- | --- | --- |
| 96 servers, by their timesheets | 22% scoring and 13% reading. **59% is the fixed time of passes and probes, and stalls** | Their links are 4.5% full upwards and 2.7% downwards, and never held up a pass | None | 5% for work, and 1.5% between passes |
| Six coordinators | 67% of a core each, and their drafters 45% | The ingress is 11% full | The store's process takes 0.55 core, at 150 commits a second | The rest, for answers |
| The machine | 70% | | Under 0.1% | 30% |

A server ran 10.9 passes a second, each with its probe. From the conditions, their fixed 20 ms come to 44% of its time and their stalls to 11%, which leaves 3 points for the probes' tokens.
A token took 1,980 to 2,020 bytes up and 1,180 down, and the coordinators 5.9 to 6.1 cores for 10,000 tokens/s.

**Why the last were last.**

- *The last firm* is a stalled one. A server is frozen for 11% of the time, so some one of a session's 24 is for 94%.
- *The slowest sessions* write only a tenth more slowly than typical ones. They also start 0.8 to 0.9 s later, and nearly all of that is the queue, although the cluster has room for all 400.
- *The spoilt run.* The host took 18% of the processor. The median lost 15%, but the slowest 1% lost 80%: they stood in the queue for 44 s. Admission turns a small loss of speed into a refusal to start.

## What to do about it

A first reading of the token's phases says that the tail is 70% of the time, and so that stalls are the thing to attack. That is wrong. A session runs ahead of a stalled firm on the others' lists,
so the tail delays commits, and most of it overlaps with work that is kept. In simulation, no stalls at all gain only 10%. The measure shows what a commit waits for, and the servers' timesheets show what limits speed.

The servers are busy for 95% of the time, and only 35% goes to tokens. So:

1. **Fewer calls.** The probe belongs in the next pass's batch. That gives back 22 points of fixed time and half of the stalls.
2. **Admission** decides the slowest 1% as soon as the machine is short of anything.
3. **Bytes** cost nothing at 400 sessions. At 3,000 the same bytes a token fill 80% of the ingress at this speed, and more than all of it at 23 tokens/s.
4. **Coordinators** cost little time here, but 3,000 sessions would need 30 of their cores before any growth of the mesh.

The store and the gateway are not in the way at this size.

## After late probes and coarse lists

Two comparisons time the parts of [protocol 5](protocol-5.md), with the command, size and kind of machine above. In each, the two commits ran in turn on a machine that did nothing else.
Other work lies between the commits too: 35 other commits in the first comparison, and 25 in the second. All 600 compared sessions equalled the reference. Every run is here.

| Seed | Commit | Slowest 1% | Median | Total tokens/s | Bytes a token: up, down | Coordinators' cores for 10,000 tokens/s | Seconds that the cores waited for their host |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7301 | c54482c2, probes in calls of their own | 10.65 | 15.38 | 6,213 | 1,934, 1,202 | 6.6 | 272 |
| 7302 | | 14.70 | 16.74 | 6,757 | 1,985, 1,178 | 5.5 | 3 |
| 7303 | | 14.80 | 16.81 | 6,802 | 2,021, 1,187 | 5.5 | 1 |
| 7301 | 751ab851, late probes | 15.94 | 19.30 | 7,669 | 1,824, 1,214 | 5.7 | 91 |
| 7302 | | 18.62 | 21.04 | 8,436 | 1,882, 1,149 | 5.1 | 2 |
| 7303 | | 18.79 | 21.29 | 8,481 | 1,899, 1,154 | 5.1 | 1 |
| 7201 | 751ab851 again, for the second comparison | 17.15 | 20.00 | 8,001 | 1,837, 1,159 | 5.4 | 73 |
| 7202 | | 18.40 | 20.77 | 8,349 | 1,892, 1,159 | 5.3 | 1 |
| 7203 | | 18.04 | 20.55 | 8,218 | 1,865, 1,163 | 5.4 | 2 |
| 7201 | 1bd33f60, coarse lists, one seal, changes downwards | 17.05 | 19.31 | 7,726 | 764, 626 | 5.8 | 2 |
| 7202 | | 16.78 | 19.04 | 7,670 | 764, 623 | 5.9 | 1 |
| 7203 | | 16.82 | 19.22 | 7,692 | 765, 631 | 5.9 | 1 |

**Each change by itself,** as medians of three runs. Every one of these differences is outside the range of the runs before the change, the losses too.

| | Late probes | Coarse lists, one seal, changes downwards | Floor | At 1bd33f60 |
| --- | --- | --- | --- | --- |
| Slowest 1% | 14.70 to 18.62, +27% | 18.04 to 16.82, **−7%** | At least 21 | **Missed** |
| Median | 16.74 to 21.04, +26% | 20.55 to 19.22, **−6%** | | |
| Bytes up | 1,985 to 1,882, −5% | 1,865 to 764, −59% | At most 800 | Met |
| Bytes down | 1,187 to 1,154, −3% | 1,159 to 626, −46% | At most 700 | Met |
| Coordinators' cores for 10,000 tokens/s | 5.5 to 5.1, −8% | 5.4 to 5.9, **+9%** | At most 3 | **Missed** |

Late probes win back about what charging for probes took. Coarse lists buy their bytes with speed, and at 400 sessions no link was short of room, so here they only cost.
The simulator was too hopeful twice: it gave late probes +42% in the median, and coarse lists −3%.

The second change doubled a typical session's time in rounds, from 2.7 to 3.7% to 6.9 to 8.3%. Firms scored 2.10 tokens for each one written, against 2.00, and workers took 16.5 cores, against 15.6. Follow-ups did not grow.
That fits waiting for fine lists and building on wrong leaders, but these runs do not separate the change's three parts.

## The table, at 1bd33f60

Seeds 7201, 7202 and 7203, all with a quiet host.

**Beside the limit,** which is counted as above.

| | Tokens/s a session | Times the limit's time |
| --- | --- | --- |
| The limit for any design and drafter | 81; 82; 79 | |
| **Measured median** | **19.3; 19.0; 19.2** | 4.1 to 4.3 |
| **Measured slowest 1%** | **17.05; 16.8; 16.8** | 4.7 to 4.9 |

**Phases of a request,** in seconds. Each figure is the mean of 20 or 21 sessions.

| Phase | Typical | Slowest 1% |
| --- | --- | --- |
| Accepting and saving it | 0.01; 0.01; 0.02 | 0.02; 0.01; 0.01 |
| The queue | 0.01 at most | 0.02 at most |
| The firms' reading of the prompt | 0.47; 0.49; 0.53 | 0.56; 0.68; 0.56 |
| To the first token | 0.65; 0.69; 0.74 | 0.76; 0.90; 0.78 |
| Writing, for each token | 0.051; 0.051; 0.050 | 0.057; 0.057; 0.058 |
| Of the whole, waiting for the slower firms | 88%; 87%; 85% | 84%; 83%; 83% |
| Of the whole, rounds | 6.9%; 7.4%; 8.3% | 8.6%; 8.3%; 9.5% |
| Of the whole, waiting for a busy coordinator | 3.5%; 3.8%; 3.6% | 3.7%; 4.2%; 4.2% |
| Of the whole, waiting for the store's disk | 0.1% | Under 0.2% |

**Phases of a token.**

| Half of the firms had answered | 90% had | The last had |
| --- | --- | --- |
| 3.1; 3.5; 3.0 ms | 8.8; 9.6; 9.1 ms | 48.0; 48.3; 48.2 ms |

**What the machines did.**

| Machines | Computing | Sending | On disk | Waiting |
| --- | --- | --- | --- | --- |
| 96 servers, by their timesheets | 24 to 25% scoring and 14 to 15% reading. **47 to 48% is the fixed time of passes and probes, and stalls** | Their links are 2.0% full upwards and 1.6% downwards | None | 13% for work, and 0.6% between passes |
| Six coordinators | 75% of a core each, and their drafters 42% | The ingress is 4.7% full | The store's process takes 0.59 core, at 200 commits a second | The rest, for answers |
| The machine | 81 to 82%. The workers take 16.5 of its 32 cores | | Under 0.1% | 18 to 19% |

**Why the last were last.**

- *The last firm* comes 39 ms after 90% of them, as it did at c54482c2 (41 ms). These runs did not trace it, and the stalls that explained it then are still injected.
- *The slowest sessions* no longer queue. They start 0.04 to 0.2 s later than typical ones, and write 12 to 17% more slowly, with a larger share in rounds. They are also shorter, at 255 to 322 tokens against 350 to 552, so their start counts for more.
- *The runs with a busy host.* At c54482c2 the host took 4.9% of the processor, and the slowest 1% queued for 6.4 s. At 751ab851 it took 1.1 and 1.4%, and they queued for 0.01 s. That loss is too small to show whether admission still does the same.

## What stood in the way at 1bd33f60

1. **The fixed time of passes and stalls** is 47% of a server's time, and tokens get 39%. A server runs 15.7 passes a second, whose 20 ms alone come to 31%. The slowest 1% need a quarter more speed to reach 21, and even the median is below that.
2. **Drafts that lose.** A firm scores 2.1 tokens for each that is written, where the limit counts one.
3. **Coarse lists** cost 7% where bytes are not scarce. Without them the best run's slowest 1% got 18.8, so undoing that would not reach the floor either.
4. **Coordinators** take twice their floor. At this speed 3,000 sessions would need 34 of their cores before any growth of the mesh (estimated). Waiting for them is now 4% of a session's time, up from under 1.5% at c54482c2 on a quiet host.
5. **The machine itself** is 81% busy, up from 65 to 70%, and servers wait for work for 13% of the time, up from 5%. Some of the loss may be this one machine's, and these runs cannot tell how much.

Bytes are no longer in the way: 3,000 sessions at this speed would fill 35% of the ingress (estimated). Nor are the store and the gateway, at this size.

These figures replaced the manual's for this case, which were from `a948a311`, before there were probes: 18.85 (with a busy host), 20.00 and 20.46 for the slowest 1%, and medians of 21.82, 23.11 and 23.14.
In turn with those, 0.3.0 gave the slowest 1% 14.89 (with a busy host), 15.55 and 15.66. So `peak` was then about a sixth slower than at `a948a311`, though the seeds differ and the two were not run in turn.

## After cells, and with four coordinators

67 commits lie between 5aa885ad and ff680ba1. They bring [cells](cells.md), [placement by holdings](holdings.md), [one budget for a pass](one-budget.md), [admission by costs](admission-by-costs.md)
and [a cheaper coordinator](cheaper-coordinator.md), which also changed the default from six coordinators to four. Each commit ran with its own default.
The command, size and kind of machine are as above, and the two ran in turn on a machine that did nothing else. All 300 compared sessions equalled the reference. Every run is here.

| Seed | Commit | Slowest 1% | Median | Total tokens/s | Queued | Bytes a token: up, down | Coordinators' cores for 10,000 tokens/s | Seconds that the cores waited for their host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7701 | 5aa885ad, six coordinators | 10.58 | 18.53 | 7,196 | 213 | 756, 626 | 5.8 | 188 |
| 7702 | | 17.43 | 19.96 | 8,026 | 0 | 780, 633 | 5.5 | 1 |
| 7703 | | 17.30 | 19.54 | 7,854 | 0 | 768, 621 | 5.7 | 1 |
| 7701 | ff680ba1, four coordinators | 18.87 | 21.43 | 8,615 | 0 | 743, 582 | 3.5 | 1 |
| 7702 | | 18.71 | 21.34 | 8,559 | 0 | 739, 581 | 3.7 | 1 |
| 7703 | | 19.03 | 21.39 | 8,562 | 0 | 750, 585 | 3.6 | 1 |

These are the medians of three runs. Each new one is outside the range of the runs before.

| | Change | Floor | At ff680ba1 |
| --- | --- | --- | --- |
| Slowest 1% | 17.30 to 18.87, +9% | At least 21 | **Missed** |
| Median | 19.54 to 21.39, +9% | | |
| Bytes up | 768 to 743, −3% | At most 800 | Met |
| Bytes down | 626 to 582, −7% | At most 700 | Met |
| Coordinators' cores for 10,000 tokens/s | 5.7 to 3.6, −37% | At most 3 | **Missed** |

One figure got worse: the first token's p99 is 1.43 to 1.44 s, against 1.34 and 1.36 s in the two quiet runs before.
Four servers a firm make one cell, so these runs say nothing of several. [full-size](full-size.md) has those.

### With four coordinators on both sides

How much of that is the number of coordinators? A second comparison gave both commits `--up '--coordinators 4'`, on another machine of the same kind. 327ed3aa is eleven commits after ff680ba1.
All 300 compared sessions equalled the reference. Every run is here.

| Seed | Commit | Slowest 1% | Median | Total tokens/s | Queued | Bytes a token: up, down | Coordinators' cores for 10,000 tokens/s | Share of the processor that the host took |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7801 | 5aa885ad | 0 | 0 | 550 | 436 | 2,499, 1,254 | 39 | **45%** |
| 7802 | | 17.39 | 19.34 | 7,777 | 0 | 738, 630 | 4.4 | 0.2% |
| 7803 | | 17.14 | 19.93 | 7,979 | 0 | 754, 642 | 4.4 | None |
| 7801 | 327ed3aa | 5.72 | 7.87 | 3,197 | 0 | 697, 526 | 7.8 | **32%** |
| 7802 | | 19.23 | 21.62 | 8,664 | 0 | 748, 581 | 3.5 | None |
| 7803 | | 18.76 | 21.55 | 8,642 | 0 | 743, 581 | 3.6 | None |

The host spoilt the first pair, so these are means of two quiet runs. The first row is from the comparison above, with other seeds, and was not run in turn with the rest.

| | Slowest 1% | Median | Coordinators' cores for 10,000 tokens/s |
| --- | --- | --- | --- |
| 5aa885ad, six coordinators | 17.4 | 19.8 | 5.6 |
| 5aa885ad, four | 17.3 | 19.6 | 4.4 |
| 327ed3aa, four | 19.0 | 21.6 | 3.5 |

- **With the same number, the new code is 10% quicker,** and its coordinators cost a fifth less. That is all of its changes together. These runs do not time cells by themselves.
- **Four in place of six gives the old code no speed,** but it does give over half of the saving in coordinators' cores.
  [One run of each](cheaper-coordinator.md#on-the-full-cluster) had that step at 7% on newer code. So it may pay only together with the other changes. The newest code was not run with six.
- **On a starved machine** the old admission queued 436 sessions, and the median session got nothing. The new one queued none, and its slowest 1% kept 73% of the median's speed, though a typical session waited for its coordinator for 42% of its time.
  The host took different shares, and each is one run, so this is no fair comparison.

## The table, at ff680ba1

Seeds 7701, 7702 and 7703, all with a quiet host.

**Beside the limit,** which is counted as above.

| | Tokens/s a session | Times the limit's time |
| --- | --- | --- |
| The limit for any design and drafter | 81; 82; 81 | |
| **Measured median** | **21.4; 21.3; 21.4** | 3.8 to 3.9 |
| **Measured slowest 1%** | **18.9; 18.7; 19.0** | 4.3 to 4.4 |

**Phases of a request,** in seconds. Each figure is the mean of 22 or 23 sessions.

| Phase | Typical | Slowest 1% |
| --- | --- | --- |
| Accepting and saving it | 0.01 | 0.02; 0.02; 0.01 |
| The queue | 0.01 at most | 0.01 at most |
| The firms' reading of the prompt | 0.53; 0.46; 0.48 | 0.63; 0.55; 0.72 |
| To the first token | 0.76; 0.65; 0.69 | 0.83; 0.74; 0.90 |
| Writing, for each token | 0.045; 0.045; 0.045 | 0.051; 0.052; 0.051 |
| Of the whole, waiting for the slower firms | 84%; 83%; 84% | 80%; 81%; 81% |
| Of the whole, rounds | 7.8%; 7.2%; 8.4% | 9.5%; 7.6%; 8.5% |
| Of the whole, waiting for a busy coordinator | 5.4%; 6.9%; 5.3% | 6.1%; 7.2%; 5.8% |
| Of the whole, waiting for the store's disk | 0.1% at most | 0.1% |

**Phases of a token.**

| Half of the firms had answered | 90% had | The last had |
| --- | --- | --- |
| 1.6; 1.9; 1.8 ms | 5.5; 6.0; 6.1 ms | 40.5; 40.1; 40.7 ms |

**What the machines did.**

| Machines | Computing | Sending | On disk | Waiting |
| --- | --- | --- | --- | --- |
| 96 servers, by their timesheets | 28 to 29% scoring and 15 to 16% reading. **46 to 47% is the fixed time of passes and probes, and stalls** | Their links are 2.1% full upwards and 1.7% downwards | None | 9% for work, and under 1% between passes |
| Four coordinators | 76 to 79% of a core each, and their drafters 40% | The ingress is 5.1% full | The store's process takes 0.40 core | The rest, for answers |
| The machine | 71 to 73%. The workers take 16.2 to 16.6 of its 32 cores | | Under 0.1% | 27 to 29% |

**Why the last were last.**

- *The last firm* comes 34 to 35 ms after 90% of them, against 38 ms in the quiet runs of 5aa885ad. These runs did not trace it, and the stalls are still injected.
- *The slowest sessions* do not queue. They start 0.07 to 0.2 s later than typical ones, and write 11 to 14% more slowly. Their time divides much as a typical session's does, so no one cause marks them.
  They are shorter, at 283 to 334 tokens against 383 to 519, so their start counts for more.
- *The run with a busy host* was at 5aa885ad. The host took 2.5% of the processor, the median lost 6%, and the slowest 1% lost 39%, since they queued for 8.8 s.
  No run of ff680ba1 met a busy host, so these do not show whether admission by costs does better.

## What stands in the way now

1. **The fixed time of passes and stalls** is still 47% of a server's time, and tokens get 44%, up from 40 to 41%. Most of that gain came out of waiting, of which 9% is left. The slowest 1% need 11% more speed to reach 21, which the median now has.
2. **Drafts that lose.** A firm scores 2.2 tokens for each that is written, where the limit counts one. The drafter guesses 74%.
3. **Coordinators** must take a sixth less to meet their floor. Four of them cost less than six, but a typical session now waits for its own for 5 to 7% of its time, against 3% in the quiet runs of 5aa885ad.
   With four, 5aa885ad waited for 4 to 6%, so most of that comes with the number.

Bytes, the store and the gateway are not in the way at this size. At 3,000 sessions [the store and the coordinators are](full-size.md).
