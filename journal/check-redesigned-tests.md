# A check of the tests that the redesigns changed

Cells, holdings, servers' numbers, feeds, one table of prefixes and admission by costs changed or removed tests in about a hundred files after 5aa885ad. The checker was a model that had written none of it.
It read each change, played the old form of a doubtful test against the new code, and broke the product where it doubted that a test could fail. All figures are from the tests' rigs and formulas, not from real processes.

## Regressions and open bugs

| Found | How the tests hid it | Now |
| --- | --- | --- |
| **A busy user was told a fifth of her wait.** Her 21st session of 50 was told 15 s, and waited 82 | The old test judged that session and her last, and the new one only her last | Fixed: behind over four of her own, no wait is told without her own or her firm's pace. Her first figure is 0.63 to 1.06 of the true one, where it was 0.18 to 0.60, and comes after 27 to 35 s |
| **WRONG-89 was not closed.** 40 s into a small cluster's first overload, a refusal goes by 34 s, for a wait of 394. The old gate had 17 for 358 | The test was made to wait until an estimate exists, which takes 30 s more | The old scene is an expected failure again, and a known issue. The new one stays beside it |
| **A lagging coordinator leaves its servers short of work.** With one of six 10 ms late, four servers get 59, 110, 114 and 117 of 400 sessions, and three get 98, 148 and 154 | The test went with the spans. Its successors look at the gateway, the table and an engine one at a time | `test_consortium.py` plays it on all three, with the old seed and limits. 13 of 15 cases pass. Two miss the limit of 1.15 times the mean, with 1.16 and 1.17, and are a known issue under OTHER-63 |

The old test allowed a told wait to be off by 35%, which 0.63 misses. That session's bound is now the new design's factor of two, since this promise was meant to change. Her first starts come quickly because she runs few, and they still count in her pace.
A first fix asked for her *own* pace in every case. Six colleagues were then told nothing for 29 s, over their test's 25.

Spans followed the load, and ranges are fixed, so the third needs a table that narrows a lagging coordinator's range. `test_consortium.py` scores nothing, so it leaves out later moves. By their rule those would help the four servers, and not the three.

## Weaker, and restored

| Test | What it had lost | Now |
| --- | --- | --- |
| `test_copies_for_a_false_alarm_go…` | The home had nothing to read, though that is the test's subject | It has unread prompts, and asserts so. The old scene was wrong: its home never caught up, so dropping the copies left sessions unserved |
| `test_a_stall_of_a_server_that_is_reading…` | Equality, since two unbegun texts now move to the server that has just stalled | The firm's unread tokens must also stay the same |
| `test_a_server_that_says_it_is_in_a_long_pass…` | It tells the engine directly, and no test named the report that now alone excuses such a server | `test_a_report_of_a_long_pass_reaches_the_engine` |
| `test_a_stuck_lane_keeps_only_the_room…` | Its successor has a silent coordinator, and not a roster that lacks a firm. `coordinator/test_room.py` passed with that rule taken out | `test_a_roster_that_lacks_a_firm_keeps_only…` |
| `test_a_session_leaves_the_span_only…` | No successor | Two tests in `test_shares.py`, of a full server and a slow one |
| `test_every_session_ends_right_once_the_faults_end` | Any session that resumed counted as a turn that had run out of time | It counts such turns again |
| `test_shorter_contracts…do_not_starve_the_longest` | Its bound by the promised wait | Both bounds |
| `test_many_questions_on_one_contract…` | Its time went from 3.5 s to 6, for an exact spread | 4 s. One budget made the spread one step slower: at 3.5 s a server has 1 of the 24 |
| `test_the_list_must_have_this_servers_own_address` | Gone with the refusal at the start | The logged error that replaces it is tested |
| `test_a_lawyer_in_the_queue_can_reload_and_stop` | The page's words for an expected wait | They are back |
| `test_fingerprints_do_not_follow_the_hash_seed…` | It failed, since its script also runs under a release, whose `offers_of` has another argument | Mended |

## Changed, and as strict

| Test | Why |
| --- | --- |
| `test_a_writer_leaves_a_server_that_has_much_to_read` | Unpinned, its two equal servers measure 32 times apart. It passes with any of five pinned speeds, from 0.01 to 600 µs |
| `test_a_text_without_room_takes_turns…` | The reader had written all its 400 tokens before the last look |
| `test_a_model_holds_no_more_than_it_may…` | One seed brought back 57,706 tokens, under the 60,000 that show the scene to be hard. The first 14 requests are the same |
| `test_a_server_that_wakes_to_more_than_fits…`, `test_no_more_contracts_give_way…` | The old forms fail only because more sessions get tokens |
| `test_landlord.py`, but for the stuck lane | With room given to all, tickets ignored, silence ignored or a lone oversized text refused, 13, 8, 1 and 2 of its successors fail |
| `test_a_hang_up_follows_the_last_bytes` | Its old form passes too |
| Those of resting links, trials, the first guess, `Recovery` and lone long texts | They went with their code |
| The rest | The same scenes and limits, with new names or messages |

`test_cheaper_texts_pass_contracts…` has shorter texts because the rule changed. With its old lengths, a text of 8,000 tokens no longer passes two contracts, since it takes over half a second to read.
The other tests of a told wait judge it once it exists, as intended.

## The manual

`docs/guarantees.md` is unchanged, and `tests/README.md` only gained promises. Of the three known issues that were dropped, STOP-41 passes its own test, WRONG-78 ends by telling no wait, and WRONG-89 is back.
Two lesser promises are narrower, and say so: a takeover by another cell reads texts again, and a contract is cached twice only while there is room.

No metric of 15a38c7f is gone, and the only setting and flag that are gone had their steps. The changelog lacked three: for programs that count coordinators or links, for the port that `enbanc prepare` adds, and for the simulator's removed constants.

## What landed later, up to cdf94ae3

These were only read, and not run.

| Change | Verdict |
| --- | --- |
| `test_statements_that_share_a_wait_for_a_standby…` | As strict for safety: no read may return before a standby has its rows. One barrier for all reads became at most six at once, with the design |
| `test_a_distant_server_gets_more_connections…` | Stricter: 36 statements must be at the server together |
| `test_disputes_are_read_while_other_reads_fill…` | As strict. The line that went no longer bears on reads |
| `test_lost_pages.py` | As strict. It ignores `wait_reason` only when that is `queue`, as it does the place |
| `test_the_base_of_a_clusters_adapters_is_tuned…` | **Eased, and left so.** It trains twice as long for the same gain of 5 points, since one draw gained 4.8. It is no fault test, and would no longer notice learning at half the speed. A fixed draw would allow the old length |
| The known issue of few sessions admitted on two cores | Dropped with the old gate. Its smaller case is mended, and the one sighting was never repeated |

The checker found no hole in [the argument for shared proofs](store-at-scale.md#why-reads-may-share-a-proof). It needs one thing that it does not list: an urgent write that returns rows must have changed a logged table, or its commit waits for no standby. Appends and heartbeats, the only two, both do.
