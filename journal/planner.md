# One planner

Speeds are the slowest 1%, in tokens/s. *Modelled* is as in [overlap.md](overlap.md). [Performance](../docs/performance.md) has the measured figures.

## The problem

The [old pacing](slowest.md) forecast each session's end from `max_tokens`. Real requests only bound their length, and played blind the slowest 1% fell by a quarter. The scheduler also had 56 named constants
and eight meanings of "late", and the simulators that chose them were gone.

## The shape

`coordinator/policy/` can only add and drop draft nodes, and CI checks that `coordinator/verify/` imports none of it. The 31 tunable constants, fair shares and the pass budget included, are in `tuning.py`, and "late" means one thing: a server has not answered a settled batch.
Sizes of tables and bounds on memory stay beside their code. A bar was `price ** (need ** 0.57)`; [busy-servers.md](busy-servers.md) changed that for the needy, and replaced the higher aim while prompts queue.

The plain lockstep policy beside it gives 21.0 in the simulator with chains of 24 and 19.9 with chains of 12, against the planner's 37.7. Both have the distilled drafter.
So with an equal drafter the planner is worth 1.8 times, and the rest of the gain over the first baseline is the drafter's and the short lists'.

## Lengths

A coordinator counts, for bands of lengths, how many sessions stopped there and how many wrote past. Open sessions count too, or the first minutes would show only short ones.
A session's need is the mean, over the lengths at which it may end, of an exponential of its lateness there. When sessions run to `max_tokens` the counts say so, and this is the old rule. So there is no blind mode.

A cancel comes a moment after the client had enough, by when a stall may have released 40 more tokens. We count the stop at the middle of the last run that was decided.

One count serves all users. Programs that give exact lengths and lawyers who do not are therefore judged alike. We did not measure such a mix.

## What each part gains

Modelled on `peak`, six full-length runs each, good to 0.2.

| Without | Slowest 1% | Kept? |
| --- | --- | --- |
| Nothing | 38.7 | |
| Need: one bar for all | 26.7 | Yes |
| The margin for the last commit (another series, against 38.1) | 32.2 | Yes |
| The power 1.25 on the load (against 38.1) | 36.8 | Yes |
| The limit on lateness (against 38.1) | 37.5 | Yes |
| A higher price for slow batches | 38.1, and first tokens 0.1 s later | Yes |
| A higher aim while prompts queue | 38.7; on `all-hands` 7.15 against 7.6 | Yes |
| Urgency for sessions with doubtful guesses | 38.8 | No (30445b1) |
| Urgency for sessions near their end | 38.5 | No |
| A margin of tokens besides that of time | 38.8 | No |
| The limit on earliness (against 38.1) | 38.1 | Yes, as a floor: no session may stop |
| Withdrawing unlikely nodes, beyond those that are refuted | 38.9 | Yes, to bound the trees |
| Spacing between batches | 38.8 | Yes, unproven: it keeps a light load from sending on every event |
| A fixed charge for each session when ranking (against 38.1) | 37.8 | Yes, within the noise |

The values came from an evolution strategy of about 2,000 runs over six cases at once: `peak`, blind, two servers, `workday`, `all-hands` and the public drafter. The optimum is flat. What mattered was structure.

## Wrong guesses

- **A bar of price / need.** It is the textbook rule, and it needs a cap well below 1, or needy sessions take everything. With a 96% drafter a cap of 0.5 still meant chains of 18, passes of 300 ms and prompts that were never read:
  the modelled `all-hands` gave 0. Scaling the *depth*, -log(bar), keeps every bar below 1 by itself.
- **Then we let the price rise to 0.95.** Chains of three pay a pass's fixed time too often. The first real `all-hands` gave 5.8 in a short window. Modelled, a cap of 0.95, 0.9 and 0.85 gives 7.6, 8.6 and 9.4; we took 0.8 (c18ae39).
  We had first tried many orders of reading, which was not the cause.
- **A fixed allowance for reading.** In a closed loop it settles into a standing queue, with first tokens after 140 s. A pass now reads at least a 33rd of what is queued.
- **We expected doubt to be the key to catching up:** score first the sessions whose guesses may fall. It gained nothing once need and waiting were in.
- **One aim for known and unknown lengths.** On separate machines `workday` gave 15.7, and a log showed young sessions with no more need than any other. The aim was a speed that most 40-token sessions could never reach, so nearly
  everybody was late. Modelled, an aim of 0.92, 0.8 and 0.68 times the mean forecast gives 22.3, 24.3 and 22.8. It now falls with the spread of each forecast, which leaves known lengths alone (da6359c). `workday` then gave 17.4 and 17.6.
  The real-code simulator shows no such gain (21.3 against 21.7 without), so the evidence is two runs against one.

## Given up

The old rule kept a long output from coasting to its end. Now a session with time in hand can fall to a third of the usual need, which is about half of the usual depth. And one hopeless session among ten can take most of the need, until it has caught up.
Both help the slowest 1%, and we did not measure how they feel.

## A fault that review found

Sharing between users sends a session back to the queue with a copy of its plan. `np.array` of one record is a view, so the session came back with the seed of whoever had taken its slot, and wrote wrong tokens.
It was never released. The test had given all its sessions one seed (67793fc).
