# WRONG-89: in a gateway's first overload, waits were told ten times too short

**Partly fixed: refusals still come late.**

**Found by** a model that tested the operator's tools on a cluster of about 90 tokens/s.

**How it showed.** The last of 80 lawyers was told 9 s, and waited 117 s. The metric and the status had the same figure, and no 429 came until 330 were queued.

**Cause.** A new gateway guesses that the cluster bears 750 sessions. That guess went into the running mean of output, which takes minutes to forget it.

**Fix.** Once a comparison has shown that sessions have no speed to spare, a wait counts on no more output than has been seen. In two runs of the tester's script, the metric then said 178 and 204 s, for waits of 115 and 121 s. She was told 175 s in the first, and no wait in the second.

**Test.** `test_the_wait_in_a_small_clusters_first_overload_is_as_promised`, which told 16 s for 357 without it.

**What failed.**

| Tried | What happened |
| --- | --- |
| Never counting on the guess | In the model, a slow cluster that had room told 509 s for 16. `test_a_slow_cluster_that_has_room_tells_nobody_to_wait_five_minutes` fails that way |
| Refusing by the new figure too | On two crowded cores, lawyers got 429 while the first 100 were still arriving, in both runs. So early, a session's length is [only assumed](wrong-78-busy-firm.md#still-open), and admission may still be growing |

**Open.** So a refusal goes by the old figure: `test_refusals_in_a_small_clusters_first_overload_go_by_the_real_wait`. A lawyer can be queued and told a wait of over `queue_wait_s`. Until a comparison exists, the wait that is told still rests on the guess.

**Cost.** None was measured.

[Admission by costs](../../admission-by-costs.md) replaced all of the above. Refusals are now right once a wait can be told, and [still come late before that](../../check-redesigned-tests.md#regressions-and-open-bugs).
