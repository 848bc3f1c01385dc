# A quicker `peak`, and a cheaper coordinator

After [protocol 5](protocol-5.md) the slowest 1% got 16.8 tokens/s (floor 21), and coordinators took 5.9 cores for 10,000 tokens/s (floor 3).
**Both floors are still missed**, at 18.7 and 3.4. Figures are **M**easured, **S**imulated or **E**stimated, on `peak` under `large-models`.

## On the full cluster

32 cores that did nothing else, with `--seed 7501 --window 40 --limit 22 --compare 3` (M). Each row is one run, and no compared session differed.
The source was 22932f2e with the changes below, so it had cells but the old placement. The first row is from other seeds and a 90 s window, and was not run in turn with the rest.

| | Slowest 1% | Median | Total | Scored for a token | Bytes up | Coordinators' cores for 10,000 | Drafters' cores | Servers idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1bd33f60, six coordinators | 16.8 | 19.2 | 7,692 | 2.10 | 764 | 5.9 | 2.5 | 13% |
| The changes below, six coordinators | 17.56 | 20.15 | 8,140 | 2.05 | 763 | 5.2 | 1.8 | 13% |
| **The same with four** | **18.66** | **21.54** | 8,693 | 2.22 | 748 | **3.4** | 1.6 | 8% |
| Four, `aim` 1.0 and `margin_s` 1.2 | 18.95 | 21.40 | 8,717 | 2.22 | 745 | 3.4 | 1.6 | 8% |
| The same, `price` 1.1 | 18.39 | 20.61 | 8,386 | 1.84 | 664 | 3.7 | 1.4 | 9% |
| The same aim, three batches in flight, `spacing` 0.25 | 19.04 | 21.21 | 8,574 | 2.26 | 766 | 3.9 | 1.6 | 3% |
| The same aim, six coordinators that poll and prove at once | 17.35 | 20.28 | 8,129 | 2.05 | 760 | 5.5 | 1.8 | 13% |

A second series was spoilt, since the host took 2 to 23% of the processor. Its best run had fine lists only, and gave 19.43 and 21.68 with 2.2% taken. The run with the defaults lost 23%, and gave 11.36 and 13.23.
With 4 to 6% taken, `price` 0.68, `patience` 0, a third batch with `spacing` 0.45 and a steeper need gave 17.2 to 18.0, which ranks nothing.

## How the causes were found

I expected the coordinator's Python to be the cause. The simulator said no: with 0.4 ms for an answer and 6 ms for a batch, about three times its usual costs, the mean did not move (25.4 against 25.3). But 4 ms more between the *drafter's* passes cost 2.4%.

So I logged every pass of 32 real servers, and timed each method of a real coordinator and its drafter. That was eight firms and six coordinators, on a busy machine.

| Of a server's time (M) | Before | After |
| --- | --- | --- |
| Passes a second that called the model twice | 1.02 | 0 |
| Ending later than the injected time | 2.9% | 1.7% |
| Between passes, mostly waiting for other coordinators' batches | 12% | 10% |
| Probes' tokens | 2.2% | 2.5% |
| Total tokens/s, with more stalls in the first run | 8,267 | 9,113 |

## Each change

**A follow-up's row goes in the pass's own batch** (3802dc95). A named token beyond the list needs the whole row, which took a second call. That is charged as a pass, with its chance of a stall, and it happens at all firms at once.
One token in a thousand is followed up, so it took 2.5% of every server's time (E, from the count above). The simulator has no follow-ups, and never saw it.
The batch now asks for the row in place of the list, and the server makes the list from it. Asking for both would put one prefix in a batch twice, which no back end has had to allow.
Guided sessions, and rows beyond 32 in a batch, still take a further call.

**One coordinator for each server of a firm** (056a6a95): 7% more speed for a third less processor time, and the largest gain. With six over four, a pass held nodes of 2.9 coordinators, and lingered for them.
Each of four coordinators takes 0.74 core, where each of six took 0.70. The simulator gave only 2%. It is a choice of deployment, and the local cluster's default now makes it.

**Fine lists guide drafts as they come** (f19c6c11). I had guessed that short lists blur the leader while firms are missing. On a recording they do not: with 12 of 24 firms heard it is wrong for 7.7% of tokens under either kind, and with 18 for 3.9%.
The harm is in the 0.5% that are wrong with all 24. Only a proof corrected those, and that waits for the last firm and its probe. Now each fine list adds what its coarse one left out.

| S: 16 firms of one server, 100 sessions, seed 1 | Mean tokens/s | Scored for a token |
| --- | --- | --- |
| Coarse lists | 23.30 | 2.53 |
| And fine ones guide | 23.86 | 2.44 |
| **And close calls are asked for with 55% of the weight missing, not 30%** | **23.91** | 2.43 |
| And at a ratio of 0.88 and a chance of 0.15, which refines a third more | 23.99 | 2.39 |
| Fine lists only, in twice the bytes | 24.19 | 2.39 |

That wins back two thirds of the simulated loss. On the real cluster it was not timed by itself.

**Less time between a drafter's passes** (4678df04). Each level of a tree costs a pass, and 6 ms passes came only every 8.9 ms. They now come every 7.7 (M), and a drafter takes 0.30 core in place of 0.40.
The search walks all trees a level at a time, so that its misses of the cache overlap, and stops at 0.3 of a session's bar in place of 0.15. Together those took it from 690 µs to 335. The higher floor by itself lost nothing (S: 25.6 against 25.3).
A brief's sessions are taken in by one kernel: 157 µs to 80.

**A busy coordinator polls every 5 ms, and proves every 30 ms or before a batch** (06402d01, 774c937d). The same call costs about twice as much after a sleep as in a row, so answers are left in their sockets to be read together.
It saves 5% of the coordinators' time and 7% of the store's, for no speed (M, the last row against the second; S: 23.30 against 23.13). I had hoped for a quarter.
Proofs fell from 84 a second to 31, and with more of them in kernels from 53 ms a second to 18 (M).

## Tried, and not kept

- **A new aim.** I modelled 400 sessions by rounds, and ran an evolution strategy over ten constants of need. It chose an aim of 1.01 and a margin of 1.15 s, for 3.5% on the slowest 1%, of which 1% came from forecasting each session at its own rate.
  The cluster gave +1.6% with four coordinators and −1.2% with six. In the simulator the slowest 5% got 20.87 against 20.85 over three seeds, and lost 4% on two where lengths are unknown.
- **More batches in flight** remove the idle time, and spend it on passes' fixed time.
- **A higher price** saves 11% of the bytes for 4% of the speed. A lower one, 0.68, takes 792 bytes.
- **Counting part of a cut-off for unlisted tokens** makes the leader worse while firms are missing (7.8 to 8.1% wrong).
- **Both branches at a close call** was not built. A branch at even chances gets less than half of the depth, so it could give under 1% (E), and guiding by fine lists takes the same gain.

## What stands in the way

**Speed.** With four coordinators, 46% of a server's time is the fixed time of passes, probes and stalls, 29% is scoring, 16% is reading and 8% is waiting (M).
Fewer, longer passes and more, shorter ones both lose, as the rows above show. The simulator, whose machine is never short, gives a mean of about 24 and a slowest 1% of 20 to 21 with eight firms.
So the floor of 21 needs all that the simulator has, and the aim of 26 another drafter.

**The coordinator.** These are milliseconds a second, of 440, for one with 67 sessions and 32 links. The timers themselves add to the small calls.

| Answers | Batches | The event loop and TLS | Briefs and guesses | Proofs and sessions | Commits | Reports and status |
| --- | --- | --- | --- | --- | --- | --- |
| 90, which grows with the firms | 95 | About 70 | 55 | 26 | 25 | 25 |

An answer still takes three or four kernel calls and some twenty small methods. One call for all of a poll's answers, and one for all of a step's work, are not built. Each might save 5 to 10% (E), and the floor needs 12%.
A worker's pass was profiled and left: a third of it is the stand-in, and no method of the rest has over a tenth.

**Bytes.** Static codes for ids would save about a tenth, and named refinements about as much (E), so together they miss 450. Neither is built, and no decoder changed.

No fault test was removed or changed.
