# Keeping the firms busy

Speeds are the slowest 1% on `peak`, in tokens/s, unless they say otherwise. *Modelled* figures are means of two to six runs of the coarse model (55ce520), good to about 0.4.
They come from several stages of its tuning, so compare them only within a row or table. [simulator.md](simulator.md) describes it and the real-code simulator.

## The problem

A server idled through every round trip: it was in a pass 56% of the time. But stalls come per pass, so the [earlier work](rounds.md) had found overlapping no gain at the peak.
The [distilled drafter](distilling.md) moved the balance. A round now yields about eight tokens in place of two and a half, so there are fewer passes for the same text, and the firms' own time matters more.

## One batch in flight, or two

Modelled, with coordinators in one group or in two that take turns:

| Case | One group | Two groups |
| --- | --- | --- |
| `peak` | 37.8 | 38.5 |
| No stalls | 46.8 | 59.5 |
| Two servers a firm | 45.0 | 48.7 |
| Stalls by time | 28.7 | 32.9 |
| Trigram drafter | 21.8 | 23.5 |
| `workday`, nothing cached | 6.7 | 17.1 |

Two groups won or tied nearly everywhere, so the switch between the two modes went, and its hysteresis with it. Three groups lost 2.5 with the public drafter.

**But two groups lost at first:** 32.9 against 35.2, with a 95% drafter. A server that is 82% busy takes long to catch up after a stall, and every guess made without it is a risk.
What turned that round was the next section.

Fixed groups then lost to letting each coordinator keep two batches in flight (39.6 against 38.0; 53.2 against 51.8 with two servers). A new or rolled-back session joins whichever batch is next, one coordinator
can overlap by itself, and servers need no rule for groups. On the real code, simulated, one batch in flight gives 36.1 and two give 38.3.

Holding a pass for the other coordinators still matters. Simulated, for a longest wait of 0, 0.12, 0.25 and 0.5 of a pass: 35.2, 35.6, 38.3 and 39.0, at 14.0 down to 10.9 passes a second. We took 0.4.

## One budget for a pass

A server that woke from a stall used to score everything in one long pass. Now a pass holds at most 1.65 times the usual work, in order of urgency for each token (331bb49).

| Modelled, without | Slowest 1% | First token p99, s | Longest pause p99, s |
| --- | --- | --- | --- |
| Nothing | 38.7 | 1.36 | 1.96 |
| The budget | 34.2 | 1.43 | 1.47 |
| Need in the urgency | 37.3 | 1.44 | 1.86 |
| A wait between tokens in the urgency | 37.7 | 1.32 | 2.61 |

**It costs longer pauses.** Sessions with time in hand wait while the urgent ones are served. Making their waits count for more brought the pause's p99 from 1.75 to 1.52 s and took the first token's from 1.25 to 1.44,
too near its limit of 1.5. We kept the first token.

Two more rules came from failing tests, not from speed. Under a pile of prompts, the new sessions took a whole pass, and a twin could not take over; so sessions under way now keep a share (f1a111c).
We first reserved half of every pass for them. That would also have halved what a server gives to overdue first tokens after a stall, so it applies only to a real pile.

## How long to wait for the last firms

| Modelled: the wait, as a multiple of the time that half took | 1.0 | 1.1 | 1.22 | 1.6 |
| --- | --- | --- | --- | --- |
| Distilled drafter | 38.0 | | 38.1 | 28.1 |
| Public 4-gram | 27.0 | 27.5 | 25.7 | |
| Trigram | 23.3 | 23.0 | 20.6 | |

We had tuned 1.22 mostly on the distilled drafter, and it cost the trigram a tenth. A shorter wait scores more (2.6 nodes a token at 1.0, against 1.75), so it is no free choice either.
The wait now grows with the tokens that a round yields, since those are what a wrong guess throws away. No quorum of the weight remains.

## Second servers

| Modelled | Slowest 1% | First token p99, s |
| --- | --- | --- |
| Share the sessions; take over as soon as the twin has missed one batch | 52.3 | 0.92 |
| Take over after two | 49.7 | 0.96 |
| One server scores everything and the other only keeps warm | 50.0 | 0.75 |
| One batch in flight | 41.8 | 0.78 |
| **The first, with first tokens more urgent** (6e3d0f6) | **51.9** | **0.75 to 0.80** |

A trace of a real run (41fd66d) showed 9 of 48 servers late at each batch, where stalls explain about 3. We took the rest to be far firms, both of whose servers answered just after the batch settled, and each then did all the work.
So we let twins that are equally late go on sharing (bb468fe). **It lost:** 48.8 against 50.9 in the simulator, and 38.0 against 40.3 to 41.7 on separate machines. A real stall at a far firm is then noticed a batch later. We took it out.

## What lost

| Design | Result | Why |
| --- | --- | --- |
| Committees: half of the firms score a node until its chance reaches 0.5, or 0.8 | 27.9 and 21.8, against 38.1 | Half of the firms know [little more than the drafter](learnt-odds.md), so errors are found a round later. |
| End a pass early when its most urgent sessions outweigh the rest | 32.9 and 37.2 at two settings, against 37.8 | The rest is scored late, and is guessed at meanwhile. |
| Longer lists, to spare follow-ups | 38.6 against 38.7 | With no follow-ups at all it is only 38.9. |
| Reuse a rolled-back branch as the draft | Not built | The noise is shared, so texts do rejoin, but after 18 tokens only 24% have. And the drafter is nearly as good. |
| Servers extend their own best guess while they wait | Not built | Without the drafter, which must stay on the coordinators, a pass adds one token a session, at 77%. With two batches in flight, a server waits only a seventh of the time. |
