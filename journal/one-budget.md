# One budget for a pass

Every figure here is **simulated**, from one run with three firms of four servers (round trips of 10, 26 and 40 ms) and two coordinators. None was measured on a cluster.
`contracts` has 150 lanes under `long-context`, seed 1 and a window of 90 s: about 360 texts that were sent before and 170 new ones, so a p99 is four sessions.
A *ratio* is a new contract's wait, less 1 s, over its own reading. Speeds are tokens/s after the first, as slowest 1% / median.

## The problem

Three schedulers shared a pass, for drafts and prompts, for lost texts and for long ones. Each had its own order, and "long" was 4,096 tokens, 12,288, or something between.

- A lost contract counted as long, so it was read in every second pass while its lawyer waited. A firm that was killed for 8 s paused sessions for 24.4 s, where 14.7 is the least.
- A server that had just started could read 16,384 tokens in its first pass, and was then taken for frozen.
- Since [late probes](protocol-5.md), a turn took three calls of the model: one to write, one to read, and a probe after the reading. Fixed time was 23% of a server's.
- The lists of a pass that wrote were vouched for only by the next such pass, a whole turn later.

## The design

`worker/budget.py` spends each pass on roots, paused texts, drafts and new prompts, in that order. Both kinds of backlog use one order and one way to fit texts into a time.

| Question | Choice | Why |
| --- | --- | --- |
| What is long? | 4,096 tokens. At a server it is the whole backlog, with a token of a long text counted for what it costs. | Many middling prompts had no passes of their own. |
| Who gets a root? | Every session that is read, in every pass that writes. | New sessions' drafts crowded out those whose home had just been lost. |
| Which paused text is first? | One that is over half read, and then the longest. | The longest ends last, and the coordinator can move the others. The price is the median pause: 11.7 s became 15.6. |
| Where does a reading's probe go? | In its own batch. The last text is read by scoring its last token, and the list is thrown away. | The rule that a probe follows all work is untouched. Putting the probe off would have changed it. |
| When do the lists count? | A pass that only reads answers too, with no lists. | |
| How much may an untimed server read of a backlog? | 16 tokens, and then what fitted 0.7 s before. | The growing passes also time it. |

## What each step gained

| `contracts` | Sent before: p50, p99 | New: p90 | Ratio: p50, p90 | Speeds | Fixed time |
| --- | --- | --- | --- | --- | --- |
| Before, at 5aa885ad | 0.86, 1.83 s | 50 s | 5.0, 12.3 | 9.5 / 15.1 | 23% |
| The same with seed 2 | 0.88, 2.03 | 49 | 5.2, 14.4 | 9.3 / 14.9 | 22% |
| One budget, the probe in the reading, and answers after it | 0.66, 1.45 | 45 | 3.4, 10.1 | 10.6 / 16.3 | 18% |
| With roots for all, and [placement by holdings](holdings.md) | 0.66, 1.36 | 60 | 3.1, 11.6 | 9.6 / 16.8 | 18% |
| **Kept:** a beat of 0.27 s, and `diverted_price` 0.75 | 0.60, 1.35 | 20 | 1.9, 6.8 | 8.7 / 14.4 | 18% |

I did not separate the three changes of the third row. With the gateway's gate in the simulation, the last row's figures were identical, so its queue added nothing.

| Tried on the third row | Sent before, p99 | New, p90 | Ratio | Speeds |
| --- | --- | --- | --- | --- |
| The answer after a reading names the older batch, so that none seems answered early | 1.66 | 42 | 2.8, 9.2 | 8.6 / 16.5 |
| That, and a beat of 0.3 s | 2.16 | 25 | 2.5, 8.0 | 8.7 / 14.2 |
| A new contract needs no room to spare | 1.70 | 48 | 3.2, 10.7 | 10.3 / 16.2 |
| Every second beat, from a backlog of 0.4 s | 2.04 | 16 | 2.4, 6.8 | 7.3 / 13.2 |

| On the fourth: `diverted_price`, beat | Sent before, p99 | New, p90 | Ratio | Speeds |
| --- | --- | --- | --- | --- |
| 0.4, 0.22 s | 1.47 | 21 | 2.6, 6.6 | 7.1 / 13.7 |
| 0.4, 0.27 s | 1.35 | 17 | 1.5, 4.9 | 8.0 / 13.1 |
| 0.4, 0.36 s | 1.42 | 15 | 1.5, 5.1 | 6.7 / 12.1 |
| 0.75, 0.3 s | 1.49 | 14 | 1.9, 4.9 | 8.6 / 14.3 |

The kept pair lies between two of these and has a worse ratio than either, which shows how noisy one run is. The variants were switches in a draft, and were not committed.

**A wrong guess.** I put the long waits down to the ready room, since the longest contracts wait longest. Dropping the spare room changed nothing. The cause was the share:
reading needs 44% of a server, and a beat of 0.22 s left it about 48%, so its queue was nearly always full. Fewer drafts shorten the pass that writes, and raise that share without a longer wait for anybody's turn.
It is a trade: contracts are written a seventh more slowly, and a new one's p90 falls to a third.

**A killed firm,** under `peak` with four contracts and three coordinators, back after 8 s: the longest pause fell from 24.4 to 17.4 s, which is 1.18 times the least. Both runs had placement by holdings.

**A burst** of 400 prompts of about 3,000 tokens, from its third to its thirteenth second:

| | A server's time for tokens | Median speed |
| --- | --- | --- |
| Before | 88%, all of it reading | 0 |
| Every beat | 80% | 4.3 |
| **Kept:** every second beat, from 16 texts | 88% | 3.3 |

**Ordinary work,** under `large-models`, with a window of 60 s:

| | Slowest 1% / median | First token: p50, p99 |
| --- | --- | --- |
| `peak` before | 20.5 / 22.9 | 0.29, 1.04 s |
| With one budget alone | 20.6 / 22.9 | 0.29, 1.03 |
| As it is now, with all other changes | 20.3 / 22.7 | 0.30, 1.05 |
| `workday` before | 15.0 / 19.8 | 0.35, 1.55 |
| With one budget alone, before roots for all | 15.0 / 19.9 | 0.37, 1.87 |
| As it is now, but for the rule for bursts | 15.1 / 19.9 | 0.36, 1.49 |

The budget does nothing for `peak`'s first token. With three firms it takes 0.29 s, against 0.7 measured with 24, so most of it is probably the wait for a stalled firm and not the reading.

## Shortest first starved ordinary prompts

Case 3 of the sweep failed: behind a slow firm, with prompts of 300 to 4,000 tokens, one session waited 32 s for its first token. The whole backlog now counted as long, so ordinary prompts went shortest first too.

| Order | The case's slowest session; it needs 2 | `contracts`, a new one's ratio at p50, seeds 1 and 2 |
| --- | --- | --- |
| Shortest first, and a wait of 30 s halves a length | 0.5 | 1.9, 2.0 |
| A wait of 3 s does | 2.8 | 3.5, 4.9 |
| A wait of 1 s does | Starved | 5.0, 7.2 |
| By length over wait, unless a text is long | 1.8 | 1.9, 2.0 |
| **Longest wait first, unless a text is long** | 6.2 | Not run. It differs from the last row only with no long text |

**That was not the whole cause (STOP-97).** Cases 7 and 9, which CI did not run, hold at 5aa885ad. With the fourth order both failed, and with the last, case 9 still does and case 7 was not run. Each has a firm that is slow and on a thin link.

| Case 9 | Slowest 1% / median | Longest wait for a first token |
| --- | --- | --- |
| As it is | 0 / 7.3 | 83 s, and it never came |
| A reading lasts twice a pass that writes, in place of half | 1.2 / 6.6 | 63 s |
| Only a long text gives reading passes of its own | 3.4 / 5.3 | 30 s among the slowest |

The last restores the old figure of 3.4. But it undoes the rule for bursts above, so it is not landed until both have been run on the same cases. The sweep has admission turned off.

## What stands in the way

The ratio's floor of 2 is **missed** at p90, and met at the median. By size, the p90 is 1.0 under 4,000 tokens, 4.5 up to 12,000, and 7 to 8 above. Servers are idle for 3% of the time:
reading takes 45%, fixed time and stalls 22%, going over texts 11%, bringing them back 9% and scoring 9%. A ratio of 2 needs reading to find a free server most of the time, so 150 lanes need more than four.
With 24 firms more stalls fall on each first token, so 1.35 s for a text sent before may not hold there.

## Fault tests that changed

| Test | Change |
| --- | --- |
| `test_a_server_that_wakes_to_more_than_fits_gives_the_first_tokens_first` | It showed that not all fitted by a session that got no token. All now get their roots, so it looks for the drafts that are left. |
| `test_a_text_without_room_takes_turns_with_a_writer_after_30_s_or_at_once_if_it_is_under_way` | The reader may write 4,000 tokens in place of 400, since it now ended before the last check. |
| `test_a_model_holds_no_more_than_it_may_and_does_nothing_that_is_not_charged` | After its 14 requests it adds more until as much has been brought back as it always demanded. It also checks the table after every pass. |
| `test_lost_sessions_are_read_most_urgent_first_and_ahead_of_prompts_until_none_waits`, and the one for a move | They went with `Recovery`. `tests/worker/test_budget.py` has both scenes, with the longest first. |
