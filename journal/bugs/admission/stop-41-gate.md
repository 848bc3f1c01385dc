# STOP-41: the gate kept lawyers out of a cluster that had room

**Found** by a model that tested the queue. Five long drafts at 5 tokens/s kept 20 lawyers out for minutes. Near 12 tokens/s, output fell to a seventh. A restarted gateway admitted the whole queue.

**Cause.** The forecast took the output that it had allowed for the most that was possible. `aim.py` corrected that only after half of the sessions had ended, and never between 11.7 and 15 tokens/s. A new gateway guessed 750 sessions.

**Fix.** `trials.py` replaces `aim.py`. It estimates the idle speed from the speeds of fewer and of more sessions, and tries a quarter more if it has no such comparison. Its number of places overrules the forecast. A gateway that finds a queue begins from the number that run.

**Tests.** `tests/gateway/queue/test_noisy_cluster.py` came first: 2 to 50 tokens/s, limited by latency, compute or links, with 15% noise. The old gate failed 29 of its 42 points, and 5 of its 6 other tests. Its step was then lengthened from 0.25 s to 1 s, for time.
On real processes the 20 lawyers finished in 9 s, output stayed at 603 of 616 tokens/s, and a restart took 79 sessions to 96. On a crowded machine 95 of 100 wrote, though at 392 tokens/s against 839 with no floor, in one run each.

**What failed.**

| Tried | What happened |
| --- | --- |
| Ending the rest whenever `max_sessions` was reached | Each trial refilled an overloaded cluster |
| Leaving out the forecast's share of reading, in place of the time really read | A trial's own prompts made a full cluster look free |
| Letting the larger side of a comparison follow the count down | The two sides merged, and noise decided |
| A trial soon after a comparison had expired | It began from as many sessions as before, and kept a wrong estimate |

**Cost.** A failed trial slows a full cluster's sessions by up to a fifth until as many have ended.

## A second fix

The idle speed came from one noisy comparison, which was then thrown away. It is now fitted to all that was seen since the cluster last changed, and a comparison lasts at most 20 minutes.
All 42 points keep nine tenths of both output and speed, over 800 s. Over other seeds, 2 runs of 126 missed that, against 7 of 84 before.
A line through every number of sessions failed where links are the limit, since the curve bends. Erring towards a high idle speed lost output.

On a crowded machine, speed that rose during a trial was taken for a change, and the next trial came only after 64 s. Just 28 of 100 sessions wrote. A trial that is cut short now earns no longer rest. In two runs since, all 100 wrote. `test_a_trial_that_a_quicker_cluster_cuts_short_is_soon_repeated` fails without that change.

**Open.** After a rush the idle speed is still extrapolated. The worse of those two runs kept 0.86 of the speed: `test_it_keeps_the_speed_whatever_the_noise_after_a_rush`.
A slow cluster that becomes a third quicker can keep its old aim for 20 minutes or more. Admission on a crowded machine needs more runs.

## On a crowded machine

The first tester's script pins two firms to two cores beside three busy loops, and starts 100 long drafts. It runs once with the floor and once without. Other work shared those cores, at a load of 17 to over 100.

| Run | With the floor: sessions, tokens/s | With none | Four sessions alone afterwards, each |
| --- | --- | --- | --- |
| The script | 20, 102 | 100, 281 | |
| Again | 33, 104 | 100, 946 | |
| A copy whose loops outlast both halves | 44, 113 | 100, 245 | 3.5 and 6.6 |
| That copy, in the other order | 100, 347 | 100, 292 | 6.4 and 5.1 |

So by its own rule the script shows the bug in three runs of four, and **that is not mended**. But the halves met different machines: in the second run, three times the sessions were each three times as quick.
In the third, the 44 had 0.73 of their own half's idle speed, near the two thirds that is aimed for. Three more runs with the floor, whose loops took less of the cores, kept 0.79 of an idle speed of 9.2, and about 10 tokens/s where it was 17 and 20.
Whether the gate errs here needs a machine with no other work. No further change to the estimate of the idle speed was tried.

**Closed** by [admission by costs](../../admission-by-costs.md), which replaced all of the above.
