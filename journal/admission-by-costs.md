# Admission by costs

**A cell takes a session while its seats, its reading and its memory fit, by costs that admission cannot change** ([the rule](../docs/overload.md#who-starts)). This closes STOP-41, WRONG-78, [most of WRONG-89](check-redesigned-tests.md#regressions-and-open-bugs), and the page's part of OTHER-67.

## The problem

The [old gate](overload.md) took the output that it had allowed for the most that was possible. Two slow seconds lowered that belief, the limit fell below the number running, and nobody started. It then tried a quarter more sessions on the lawyers, to find out whether it had been wrong. It had 1,419 lines and 59 constants.

| Case | What the old gate did |
| --- | --- |
| A host took 18% of the processor under `peak` | The median lost 15%, and the slowest 1% lost 80%, in the queue |
| 3,000 sessions on hollow coordinators, with 40% of the machine idle | 1,370 of 8,182 queued |
| One firm's passes took 160 ms for 15 s, under `contracts` (simulated) | A text sent before waited 12 s at p99, against 1.6 s |
| A crowded machine (STOP-41) | 20 to 44 of 100 drafts ran, for a ninth to a half of the output |

## The rule

    time for a token = (idle + sessions × session) ÷ (1 − reading)

`coordinator/costs.py` works out three figures for its cell, and the status carries them.

| Figure | From | Why so |
| --- | --- | --- |
| `idle_s` | 1.8 × the median firm's shortest round trip and pass, ÷ the tokens that the drafter gains in a round | Sessions run ahead of a distant firm. Nothing is extrapolated, which is where the trials erred |
| `session_s` | 1.5 × the slowest firm's time for a token ÷ its servers in the cell | Servers already time that, by a median slope that ignores stalls |
| `read_s` | 1.2 × the same | With 1.0 the formula was 8% too hopeful when half of the time went to reading, and 9 to 16% too gloomy on `peak` |

*Reading* is the unread tokens that were admitted, fading over 4 s. Every gateway sees every start in the store, so all have the same figure.
The three factors were fitted by hand to the first four of these points. They are simulated, with three firms and the trigram drafter, and the sessions' count includes those with no token yet.

| Load | Sessions, servers a firm | Share spent reading | Tokens/s | The formula |
| --- | --- | --- | --- | --- |
| `peak` | 400, 4 | 0.17 | 22.6 | 18.1 |
| `two-servers` | 400, 2 | 0.23 | 15.7 | 13.7 |
| `overload` | 598, 4 | 0.37 | 13.5 | 11.5 |
| `surge` | 405, 4 | 0.46 | 10.8 | 10.2 |
| `peak`, all times six times as long | 245, 4 | 0.11 | 5.3 | 6.7 is aimed for |

The formula's column has the simulator's `idle_s` of 35 ms. It is left gloomy there, since 24 real firms are about 15% slower than three simulated ones, and their `idle_s` is lower, about 30 ms. **No other drafter or model has been fitted.** The formula also lacks the cost of going over long texts in each pass, so only memory bounds that.

**A text that was read before** needs only a seat. Such requests must leave a third of the sessions' time for reading, or they could starve new texts. That replaces the line's order of warm and cold.

**A cold start** is spared: for 15 s after the lawyers were idle, reading counts as spread over 15 s. `workday`'s opening reads for 77% of the time, and queueing it once cost the slowest 1% half of their speed.

**Links and the coordinator** report no cost. So the output counts as a limit only while a queue provably stands: for 10 s, even the quickest answers of some firm took longer than a round trip and three passes, or the coordinator was 95% busy. A delay that stays while a third of the sessions leave is taken for distance.

## What was weighed or tried

| Option | Verdict |
| --- | --- |
| One budget for the crowd, in milliseconds | On paper. `two-servers` gets 16 tokens/s at a crowd of 12 ms, and `workday` under overload 13 at 11 ms. Only reading tells them apart |
| A round's measured excess ÷ the sessions, as a cost | On paper. The planner fills an idle server with drafts, so five sessions would look like a full cluster |
| Only a bound on the backlog of reading | On paper. Servers hurry whenever there is any, so it bounds no share of the time |
| Starting a queue only at 0.88 of the speed, as before | Simulated. At 1.5 times capacity, sessions fell to 11.4 tokens/s with nobody queued. It is now 0.95 |
| Counting all of a late answer against the link | Measured: on a machine that gave `peak` 4.7 tokens/s, 108 sessions queued. Three changes went in together: the coordinator's own lag is taken off, a link starts a queue only below the floor, and a late drafter counts as no worse. None then queued, at 6.4 tokens/s |
| Forgetting a link's limit once the delay proved to be distance | In the tests' formula the whole queue came in, and speeds fell to 3.5. The distance now goes into `idle_s` |
| A wait from each waiter's own gain in places | In the tests' formula, turns among 24 firms moved the tail up and down by more than it gained, so it was told nothing |

None of these was committed by itself.

## Waits and refusals

A wait is the place over the last minute's starts from the queue, or longer if her own or her firm's starts say so. With fewer than 8 starts it is null. **That changes the promise behind WRONG-78:** there is often no estimate in a queue's first seconds, or on a very small cluster.
A request is refused by that wait, or else by how long those ahead have already waited (WRONG-89). In the tests' formula, a user who queues 50 sessions is told nothing for about 30 s. Nine in ten of her estimates are then within 35%.

`wait_reason` says why a session waits. The page used to guess that from a null wait (OTHER-67).

## No gateway reads all running sessions at each review

It reads a page of 1,000 open sessions in turn, and the newest, twice a second while nobody waits. So with 3,000 an end shows up to 1.5 s late, which overstates the crowd by about 4% (estimated).
Counts from the coordinators' statuses would have cost nothing, but they miss a dead coordinator's sessions, and other gateways' starts.

**A slow store.** In [a run at full size](full-size.md) with a starved primary, 2,524 sessions queued beside free seats. Its records do not say why, but reading the code gave three causes, all from counting by reviews and not by time.
A sweep of the pages took many seconds, so ended sessions kept their seats. A review started at most 64. And a long gap's reading counted as if it had all just begun. A late review now reads more pages and starts more, and that reading is spread over the gap.
`test_reviews_that_a_slow_store_spaces_out_leave_no_seat_empty` failed without the last two together. It has reviews 4 s apart. At 8 s, with a quarter of the time spent reading, the queue still did not drain. The run was not repeated.

## Figures

Each is one run. Simulated ones have three firms. *Before* is the old gate and *after* the new one, on the same engine but with the factors not yet final. *Final* also has servers that say what they hold, and one budget for a pass.

| Simulated | Before | After | Final | Floor |
| --- | --- | --- | --- | --- |
| `contracts` through the dip: a text sent before, p99 | 18.5 s | 2.1 s | 2.25 s | 1.5 s, **missed** |
| The same: sessions that queued | 132 of 668 | 0 | 2 | |
| The same: a new text's p90, less 1 s, over its own reading | 37 | 13 | 8.2 | 2, **missed** |
| `contracts` with a killed server: a text sent before, p99 | | | 1.50 s | 1.5 s |
| `overload` at 10 times: tokens/s, the best step in each run | 5,040 | 5,698 | 5,386 | |
| The same: the slowest 1%, at its worst step | 11.2 | 12.0 | 11.5 | 11 |
| `surge`: a newcomer's first token from 70 s after, p99 | 1.4 s | 0.9 s | 1.2 s | 10 s |
| The same: the slowest 1% | 9.1 | 8.6 | 13.2 | 11 |
| `peak` on links of 0.4 Mbit/s: speed after 90 s | 12.8 | 10.6 | | **worse** |

`overload` and `surge` ran at half size, with two servers a firm and a capacity of 7. What is left of the contracts' waits is at the servers, since almost nobody queues.
`surge` is this change's reading of "long first drafts beside an unmarked bulk job". It does not show the 73 s that a load of that description once gave the old gate, so it may be too kind.
On thin links the new gate is slower to shed: it needs 10 s of proof, and remembers the best output of 40 s.

Nobody queued in the simulator under `peak`, `two-servers`, `workday`, a firm 200 ms away, or links of 1 Mbit/s. The slowest 1% of `two-servers` got 13.0 and 13.2, and of `workday` 12.5, which is under their floors with no queue at all.

| Measured, on a machine that other work crowded | Result |
| --- | --- |
| `peak`, three firms of four servers | None queued. The slowest 1% got 17.4, and the median 20.9 |
| `peak`, 24 firms, with about 12 of the 26 cores that it needs | None queued. `session_s` stayed between 22 and 29 µs while the median fell to 6.4 |
| `all-hands` on four hollow coordinators at 12 tokens/s, two gateways and three firms | None queued. Hollow sessions cost the firms nothing, so this tests only the copy of the store |
| STOP-41's crowded machine | 100 of 100 wrote 528 tokens/s, against 479 with no floor |
| The ten scripts of earlier bugs of overload | None showed its bug |

**Not run** with real firms: `all-hands`, `overload`, `surge` and `contracts`.

## Intake

At ten times capacity, a gateway tokenized and saved 140 visits a second, of which under 20 could start. Cancellations and the queue's reviews waited behind them.
A process of its own for intake would have needed the masking caches and the newcomers' count in two places. Instead, behind a long queue, a text that the gateway has not seen begins only when a turn of the loop takes under 2 ms, or after 50 ms.

| Hollow coordinators at 13 tokens/s, 700 seats, a gateway on one core | 3 times | 10 times | Of the best | Saved, of the last 25 s's requests |
| --- | --- | --- | --- | --- |
| The new gate alone | 8,593 tokens/s | 6,905 | 80% | 92% |
| With that door | 8,595 | 8,884 | 100% | 83% |

These are single runs, and the machine's load differed between them. The cost is that more requests wait unanswered and unsaved. Intake still shares the loop, and with no long queue nothing has changed.

## A heavy user after a failed probe

`no_lawyer_goes_back_to_the_queue` [had failed twice](check-faults.md). The check was right. A doubt opens every session afresh, and one that had written then counted as new, and waited for its user's debt.
A session that has lost its slot to a fault now goes on whatever she owes. `test_a_firms_fault_sends_no_session_that_has_written_back_to_the_queue` failed without that. The record's check was not run again.

## Size

`gateway/queue/` has 863 lines and 32 constants, and the coordinator's meter 140 lines and 10. That misses the aim of well under half. The trials, the forecast and the overtaking had 486 lines, where the seats, the pace and the meter have 278. The rest is the order of turns, floods, bulk work's share and the copy of the store, which were kept.

## Changed tests

The formula in `tests/gateway/queue/model.py` now feeds the real meter. It reports costs that fit the gate's formula, with the same noise, so it tests the rule and not the fit. In `test_noisy_cluster.py` the 42 points keep their limits, seeds and times, and STOP-41's expected failure passes for three seeds.

| Test | Change |
| --- | --- |
| `test_a_trial_that_a_quicker_cluster_cuts_short…` | Gone with the trials. A cluster that becomes twice as quick must run 1.7 times as many within 30 s |
| `test_a_slowness_that_is_not_from_load…` | The same limits, for longer passes and now also a longer route |
| `test_a_user_with_many_sessions…`, `test_a_busy_firms_lawyers…`, the first overload's two, and WRONG-78's | They judge a wait once one is told, where they judged it at once. The first and last judge every estimate, and allow one in ten to be off by over 35%, up to twice |
| `test_she_is_promised_no_wait_until…` | Part of the first of those |
| `test_shorter_contracts…do_not_starve_the_longest` | Its bound is 120 s, where it was four times the promised wait |
| `test_cheaper_texts_pass_contracts…` | The same order, with lengths that fit the new bound of 10 s |
| `test_a_text_sent_before_takes_a_place…`, `test_warm_texts_pass_cold_ones…` | Replaced by tests that such a text needs only a seat, and starves no new one |
| `test_an_hour_with_no_commit…` | The wait is null meanwhile, and under twice the true one 30 s afterwards |
| `test_a_cluster_that_always_commits_seconds_apart…` | No speed is measured now. It must keep two thirds of it |
| `test_bulk_work_keeps_to_its_share_while…` | The costs are unknown at a new coordinator. Unsure servers are in `test_costs.py` |
| `test_a_cold_cluster_is_taken_to_bear…` | Gone with the first guess. `test_costs.py` counts the servers |
| `test_admission.py`, `test_admission_faults.py` | The same scenes and assertions, with other internals patched |
| `test_the_queue_is_one_line…`, two tests of the page | A null wait and a reason, where they had an estimate |
| `simulation/crowded.py` | Its coordinators report costs that give about four seats. Its seeds, faults and assertions are the same |
| `lab/test_sim.py`, the simulator's sweep | They test the scheduler, so they turn off the gate that the simulator now has |
