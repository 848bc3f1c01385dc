# WRONG-78: a busy firm's lawyers were told a third of their wait, and one busy user seven times hers

**Found by** a model that attacked the fix for WRONG-68 on a real cluster.

**How it showed.** Sixteen lawyers of other firms kept drafting. The last of 60 colleagues were told 25 s and waited 75 s. One user with all 60 was told 550 s.

**Cause.** A free place goes first by firm, but only users with fewer sessions were expected to pass. And 400 tokens a session stayed in the mean length with the weight of ten sessions, so on a small cluster the others seemed to take every place.

**Fix.** Other firms pass by their firm's count, and colleagues by their own. Their share is the larger of the places that they hold and what their arrivals will take. That goes by measured lengths alone, once ten sessions have lately ended.

**Test.** `test_a_busy_firms_lawyers_are_told_of_the_other_firms_that_will_pass_them`, for 1, 6 and 60 users. In the tester's script, on a crowded machine, the two cases are now told 1.5 and 2.1 times their wait.
In the gate's model, from 0.8 to 2.2 times its capacity, nine real waits in ten are 0.6 to 1.8 times what was told.

**What failed.** Counting arrivals by the turn that each had then took six colleagues' one burst for a lasting rate, and told 194 s for 59. Dropping the assumed length everywhere caused [STOP-83](stop-83-no-length.md).

**Cost.** A waiter's position takes about 40 µs to find, where it took 10.

## Still open

The wait is the sessions ahead times their mean length, which is unknown until many have ended. With four places, the gate's model tells 161 s for 92 if sessions have 80 tokens, and 356 s for 750 if they have 1,000: `test_the_wait_is_as_promised_though_few_sessions_have_ended`.
With the 16 other firms, sessions of 400 tokens and a cluster that had run for 40 s, it tells 1,707 s for 396.

**Tried.** Using the measured length alone for every wait, once ten sessions have ended. On a small cluster in a steady state, 126 s for 58 became 59. But sessions of 20 tokens were then told 7 s for 12, since their wait for a first token is not counted, and those of 400 were told 483 s for 309, where it had been 432. It was not kept.

**Closed** by [admission by costs](../../admission-by-costs.md), which replaced all of the above.
