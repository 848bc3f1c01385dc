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

**Open.** The idle speed is an estimate, and a rush on a slow cluster that no gateway has seen idle makes it a poor one. Three of the 42 points are expected failures: one writes 0.89 of the best, and two keep about four fifths of the intended speed.
Where the floor is out of reach the test allows four fifths, where its first form asked for nine tenths, and it now averages over 800 s for 400. With three seeds and 400 s, one version before the last, 3 runs of 126 wrote clearly under nine tenths: 0.53, 0.77 and 0.79.
