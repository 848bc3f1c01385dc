# Where the time of `peak` goes

The aim is 3,000 sessions at the speed that 400 get. Before choosing what to speed up, we measured the main job as it stands, on one machine.
`enbanc bench` now prints this table with every run ([method](../docs/benchmarks.md#where-the-time-went)).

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
