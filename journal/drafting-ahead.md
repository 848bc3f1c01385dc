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
and there no draft paid ([later runs](#can-a-drafter-cost-speed) gained). The slowest session had 3.95 with no guesses, 3.95 with copying, and 3.84 with the base model drafting. Each ran once, and all three at the same time.

## Can a drafter cost speed?

The aim is that none costs over a tenth against no guesses at all. A ratio is the speed over that with `draft_tokens = 0`.

**Simulated, none does** (c827171; four firms, one coordinator, one seed). The useless drafter is as sure as `public`, and never right. Each cell is the ratio of the slowest 1%.

| Lanes, and a firm's time for a token | No guesses, tokens/s | Useless and free | Useless, 6 ms a pass | `public`, 60 ms | `public`, 2 s |
| --- | --- | --- | --- | --- | --- |
| 16, 10 µs | 16.0 | 0.99 | 1.00 | 1.05 | 0.99 |
| 67, 60 µs | 12.8 | 0.99 | 1.00 | 1.03 | 1.02 |
| 250, 60 µs | 7.8 | 0.98 | 1.00 | 1.17 | 1.00 |
| 16, 8 ms | 3.7 | 1.01 | 1.02 | 1.17 | 1.00 |

**Nor on real models** (21aabf8, and the fourth run 085d57b). Two LoRA fine-tunes of SmolLM2-135M-Instruct, 25 and 40 ms away, had a thread and a core each. Sixteen sessions wrote 80 tokens each
from 40 words of held-out licences, at temperature 0.7, with new prompts for each run. No guesses gave 7.2 to 10.9 tokens/s, and scored 1.06 to 1.13 for each token. Every text was equal.

| Guesses from | Coordinator | Median's ratio | Slowest's ratio | Scored for each token |
| --- | --- | --- | --- | --- |
| Copying | New | 1.00, 1.01, 1.03, 1.07 | 0.99, 1.00, 1.02, 1.05 | 1.09 to 1.18 |
| | Warm | 1.03, 1.02, 1.03, 0.99 | 1.02, 1.00, 1.02, 0.98 | 1.10 to 1.14 |
| | After a lone session | 1.00, 1.01, 1.03, 1.01 | 0.99, 0.99, 0.99, 1.02 | 1.10 to 1.13 |
| The public 4-gram and copying | New | 0.96, 0.97, 0.98, 0.99 | 0.98, 0.99, 0.97, 1.00 | 1.18 to 1.23 |
| | Warm | 0.97, 1.01, 0.98, 0.99 | 0.98, 1.01, 0.98, 1.03 | 1.10 to 1.15 |
| | After a lone session | 0.97, 1.01, 1.02, 1.01 | 0.99, 1.03, 1.02, 1.02 | 1.12 to 1.17 |
| A network of random weights, and copying | New | 0.99, 0.98, 1.00, 1.02 | 0.99, 0.97, 1.02, 1.00 | 1.12 to 1.19 |
| | Warm | 1.01, 1.02, 1.01, 1.01 | 1.00, 1.03, 1.00, 1.02 | 1.08 to 1.15 |
| | After a lone session | 1.00, 0.99, 1.03, 1.00 | 1.01, 1.00, 1.01, 0.98 | 1.11 to 1.14 |

The machine was busy, so the two sides ran at once on two clusters, whose firms swapped cores twice a second. The clusters swapped roles too. The network shared one core with both coordinators, at the lowest priority.
A new coordinator was a restarted one, so its servers had mostly timed passes already.

**Taking turns could not measure it.** On one pair of servers, with each side in turn, the same code gave ratios from 0.65 to 1.57. A pass of a given size took 0.74 to 2.0 of its usual time as the machine's other work came and went.
In the two runs at 0.65 and 0.67, the firms made as many passes as with no guesses and scored 2% more, but each pass took 1.7 times as long. The next worst was 0.90, for the 4-gram on a new coordinator.

**A good drafter gains, and so does copying in a revision** (c827171; warm, from contract passages, on a busier machine).

| Text | Guesses from | Median's ratio | Slowest's ratio | Scored for each token | A firm's processor ms for each token |
| --- | --- | --- | --- | --- | --- |
| Open | Nothing: 4.4 to 5.2 tokens/s | | | 1.05 | 14 |
| | Copying | 1.11, 0.93, 1.03 | 1.10, 0.91, 1.02 | 1.11 | 14 |
| | The public 4-gram and copying | 1.05, 0.95, 1.07 | 1.05, 0.93, 1.05 | 1.08 | 14 |
| | The base model and copying | 1.20, 1.21, 1.17 | 1.21, 1.16, 1.16 | 1.11 | 11, and the drafter's 12 |
| Revisions | Nothing: 3.5 to 3.7 tokens/s | | | 1.02 | 19 |
| | Copying | 1.31, 1.15, 1.09 | 1.10, 1.03, 0.99 | 1.13 | 18 |
| | The public 4-gram and copying | 1.32, 1.15, 1.17 | 1.15, 1.08, 1.04 | 1.08 | 17 |
| | The base model and copying | 1.32, 1.31, 1.13 | 1.27, 1.34, 1.10 | 1.09 | 15, and the drafter's 15 |

### The price had a trap

At c827171 a new coordinator got 0.85, 0.82 and 0.63 with the 4-gram, and scored 2.1 to 3.1 for each token. We first blamed the server's probe, which it timed as its shortest pass, and mending that gained nothing.
A trace showed three causes:

1. The latency was smoothed from zero, so it began below an empty round's. The price fell to its floor, and 3,700 nodes went out.
2. The price is proportional to the yield. Drafts that lose sink the yield, and so buy more drafts. After one such batch the price stayed under 0.1 for 14 s.
3. The load is that of the last batches. When 16 sessions follow a lone one, they get its price.

The best batch is no slower than one of roots alone, each of which yields a token. So **the price is never below the load of a batch of roots**: the sessions at a server times its measured time for a token,
as a share of such a round. That does not depend on the yield, and follows the number of sessions at once.

Simulated, with two firms and 16 sessions of 80 tokens. Each cell is the median's ratio, as a mean of three seeds. The weak drafter is the trigram, made wrong at 55% of the positions.

| A firm's pass and token | 40 and 6 ms | 20 and 0.5 ms | The same | The same | 17 and 2.7 ms |
| --- | --- | --- | --- | --- | --- |
| Drafter, and coordinator | Useless, new | Useless, new | Useless, after a lone session | Trigram, new | Weak, new |
| Before (2f2deb6) | 0.75 | 0.59 | 0.87 | 0.88 | |
| The first latency counts whole | 0.91 | 0.82 | 0.87 | 1.52 | |
| And the least price, times the planner's `price` (9b53c4d) | 0.97 | 0.96 | 0.98 | 1.60 | 0.94 |
| Without that factor | | 0.98 | 0.99 | 1.62 | 0.97 |
| **And a server's time counts 1.5 times, and the first batch is dear** (21aabf8) | 0.98 | 0.98 | 1.00 | 1.65 | 0.98 |

- **9b53c4d was not enough on real models.** Taking turns, on a cluster for each side, the 4-gram got 0.81 to 1.37 in 12 runs, and 0.88 to 0.93 in seven of them. It scored 1.22 to 1.50 for each token.
  The firms were busy for nine tenths of the time, since the second batch hides the round trip, so a node cost more than the load said. Hence the 1.5, which we chose in the simulator.
- **Until a server has timed a token,** the load of the largest batch so far is put to its nodes. We first divided the load by the nodes sent in a second. A stalled firm lowers that rate, so the price rose just when trees should run ahead.
- **The stand-ins' steady speed did not move.** On `old-accelerator` with `public`, 100 lanes and one coordinator, three seeds gave a slowest 1% of 25.0, 23.9 and 24.1 before, and 24.3, 23.8 and 23.9 at 9b53c4d.
  The medians were 28.0, 27.6 and 27.3, against 27.7 twice and 27.1. With the 1.5, the first seed gave 24.1 and 27.7. With 400 lanes, 8.6 and 11.3 became 9.2 and 11.5.

**Four tests leaned on the defect,** which is why its first mending was reverted (2f2deb6).

| Test | Why it had passed | Now |
| --- | --- | --- |
| A slow firm scores under half of what a quick one does | The quick firms scored 4,200 nodes in the first second. It passed with the slow firm's price turned off. | It counts only drafts that lose: under 0.4 of a quick firm's, and under 600 where 3,276 had been allowed. Without the price it fails. |
| Short sessions go 1.2 times as fast | Luck: two of four sets of seeds gave 1.11 and 1.15. | The same limits, over all four sets. |
| A bulk job goes slower | Its sessions happened to arrive when the users' shares were due for review. | A review is due, and the warm-up may take 120 rounds. |
| A bulk job that keeps coming goes on | The waste used up her burst one wave sooner, so the fourth wave was past her wait. | The same limits, on both the fifth wave and the sixth. |

**A drafter's faults**, with three stand-ins and 16 sessions (c827171): the median was 48 to 51 tokens/s when well, 17.6 to 18.9 when it was frozen, killed or raising, and 17.6 with no guesses.
It returned after a kill or a freeze, but only to 23 after it had raised. The failed pass had ended at once, and had become its fixed time for good. Failed passes are no longer timed (c5f8a79).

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
