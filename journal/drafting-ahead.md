# Drafting while the firms verify

Speeds are tokens/s on `peak`. *Simulated* figures are from the real code on a sixth of the cluster: one coordinator, 67 lanes, and 24 firms with six times the
time for a token and a sixth of the bandwidth. Their windows are 25 to 60 s, with one or two seeds. A median is then good to about 0.4, and a slowest 1% to 0.7.

## The problem

The distilled 4-gram costs no time and guesses 96%, and no real drafter does both. A network ran inside `Hurried`: the coordinator waited for it, for at most
half of its time, and threw late guesses away. Each level of a tree is a pass, so a batch waited for five or ten of them, and nothing was drafted while the firms worked.

We first injected the drafter's time and changed nothing else (ae456bf). A pass is charged by a meter that sees only the batches that the model is given, and
counts each prefix that a network would not have cached. So the code that plans the passes has no say in what they cost.

## The result

`small-drafter` on a quiet 32-core machine, alternately, with `--warm-up 15 --window 45 --limit 25`. The second row is 1eb53f0 before it was rebased on
sessions' homes, and includes [copying](copying.md). Of 20 sessions in each run, none differed from the reference.

| | Slowest 1% | Median | Scored for each token | Cores: coordinators, drafters, workers |
| --- | --- | --- | --- | --- |
| Waited for (ae456bf) | 13.0, 13.3, 12.7 | 14.2, 14.4, 14.4 | 1.5 | 1.7 with the drafters, 5.2 |
| Ahead | 22.0, 20.5, 20.9 | 24.3, 23.6, 23.6 | 3.1 | 3.4, 4.5, 12.1 |

| Simulated: slowest 1%, median | Waited for | Ahead | If it were free |
| --- | --- | --- | --- |
| `small-drafter` | 15.4, 16.9 | 22.2, 25.4 | 22.3, 25.5 |
| `full-drafter` | 11.9, 14.1 | 21.1, 25.9 | 26.7, 31.3 |
| `large-models`, as one server of 15 µs a token | | 17.8, 21.8 | 18.0, 22.1 |
| `small-drafter`, one session | | 43, 51 | 51, 66 |
| `full-drafter`, one session | | 22, 37 | 50, 83 |
| `small-drafter`, lockstep with chains of 4 | | 10.4, 13.2 | |

A slow drafter costs nothing. Simulated, no guesses at all give 11.7, 14.2; a drafter of 60 ms a pass gives 12.8, 14.6; and one of 300 ms and 500 µs a token gives 11.8, 14.2.
We also ran 16 sessions on two LoRA fine-tunes of SmolLM2-135M, 40 ms away with one thread each, on a machine that was busy with other work. Such firms are bound by compute,
so no draft pays. The slowest session had 3.95 with no guesses, 3.95 with copying, and 3.84 with the base model drafting. Each ran once, and all three at the same time.

## The roofline

**The small drafter's time is hidden.** A session's round is about 105 ms, in which that drafter runs 11 to 14 passes, and the session gains under three tokens.
What is left is the planner's: the roofline of the trigram's trees is a mean of 31.6, of which rollbacks after stalls take 7 ms in each 32, and the simulator's mean is 26.6.

**The full one's cannot be.** A guess that rests on a guess needs a later pass, of 20 ms and more. At the 280 tokens that it chooses, that is 42 passes a second, so its
own text grows by at most 42 tokens a second, against the 31 that the firms would take from a free drafter. It follows about four paths for each session. Whenever the
text leaves those, it starts again from the verdict with no lead. Twice as many paths would cost a tenth of its passes, and gained nothing (below).

## The design

- **The drafter has its own trees, and the coordinator only looks guesses up,** by the digest that each node already has. So the planner's loop is the same for a free drafter and a slow one,
  and a late guess is simply found by the next batch.
- **Its trees are a hash table.** A search walks from the trunk's digest. A verdict needs no pruning, and rows that no search reaches are reused.
- **It hears the firms' answers as they come,** at most every 2 ms, and not just the verdicts. With 24 firms some server is nearly always stalled, so verdicts lag by rounds. And the
  nearest firms answer 15 ms before the batch settles, which is two of the small drafter's passes. We did not measure a drafter that hears only verdicts.
- **A pass is priced as a batch is.** It takes prefixes in order of chance over bar, up to the number that gives the most for each second. No setting gives its size.
- **A drafter that measures under 1.5 ms stays in line.** The distilled one drafts chains of 20 and more from the newest answers, and a process could only guess where those will be.

Considered and not built: a process that only scores what the coordinator asks. Each pass would wait for the coordinator's loop, which is busy for milliseconds at a time.

## What each choice gains

Simulated. Each row changes one constant of `tuning.py`. Those on worth are `drafter_need` and `drafter_fading` of 1eb53f0, which we then removed.

| Change | Drafter | Slowest 1% | Median | Guesses for each token |
| --- | --- | --- | --- | --- |
| Nothing | full | 20.4 | 25.8 | 6.4 |
| `drafter_price` 0.4 | full | 21.3 | 25.3 | 10.4 |
| `drafter_price` 2 | full | 21.1 | 25.1 | 4.5 |
| `drafter_floor` 0.04 | small | 22.2 | 25.4 | 39 |
| **`drafter_floor` 0.15** | small | 21.9 | 25.5 | 30 |
| `drafter_floor` 0.2 | small | 21.3 | 25.4 | 23 |
| The planner's `price` 1.15 | small | 21.7 | 25.3 | 19 |
| `patience` 0, and 0.08 | small | 21.5, 21.1 | 25.0, 24.4 | 40, 18 |
| `spacing` 0.45 | small | 22.2 | 25.1 | 31 |
| Worth as chance over the bar's square root | full | 21.1 | 25.4 | 7.3 |
| Over the bar to the power 1.6 | full | 21.4 | 25.2 | 5.9 |
| Each further guess worth 0.85 of the last, as it is needed later | full | 20.9 | 26.0 | 6.7 |
| The planner's `price` 0.5, and 1.3 | full | 21.4, 21.3 | 25.4, 24.8 | 6.6, 5.3 |
| `spacing` 0.48; `patience` 0.08; `depth` 0.85 | full | 21.2; 20.7; 21.1 | 25.7; 25.7; 25.0 | 6 |

Every optimum is flat, so we kept the plain rule. The floor saves the drafter's core and nothing else.

**One batch in flight suits the full drafter.** With two seeds it gave 22.2, 25.8 against 20.7, 25.5: the drafter sets the pace, so half as many passes lose nothing, and bring half the stalls.
With the small drafter it gave 20.8, 24.1 against 21.9, 25.5. We did not build a switch. It would have to tell a drafter that sets the pace from one that is too slow to matter,
and to notice when the firms are the limit, since sessions need the second batch in both of those cases.

## Wrong guesses, and what is left

- **We expected to tune the passes.** The first run already matched the free trigram, and no constant moved either drafter beyond the noise.
- **We expected the planner to gain from a retuning.** For `small-drafter` no setting that we tried did, so it stays short of 23.
- **Simulated trees are larger than with a free drafter** (4 to 5 nodes a token, against 3.6) for the same speed. Our guess is that a batch's latency no longer includes drafting, so the load looks lighter.
- **A drafter whose pass is longer than the firms' round never gets ahead.** It costs the sessions nothing, but it goes on using its cores.

## Policy that cannot write

The policy held the editor, and a test policy that wrote one verdict made the engine emit a wrong token. Clearing an array's `writeable` flag was not enough: Numba lets
a kernel assign to a field of a read-only array's record. It does refuse a plain number, so the policy gets each column by itself, and its kernels return the nodes to add and drop (fc98e2b).

In one of those kernels a list comprehension made Numba drop a write to a record as dead code, and no draft was ever made. Kernels that write through records avoid comprehensions.
