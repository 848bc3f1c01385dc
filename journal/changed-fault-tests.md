# Are the changed fault tests as strict?

A model that wrote none of them compared each with e57d2b1's, at 1d19a4b. `tests/independent`, `tests/simulation` and `test_late_writes.py` had not changed.

| Tests | Verdict |
| --- | --- |
| `test_blame`, `test_homes`, `promises/test_text` | Stricter: expected failures now pass, and the whole text is compared |
| `test_drains` | As strict. The longer outputs keep sessions open through the new 14 s pass. The added pass only applies the batch that precedes `MayLeave` on the link |
| `test_leaving` | Weaker: nothing held a server that stands in if no coordinator speaks, and the code had lost that too. [Both are back](server-states.md#what-a-check-found) |
| `test_held_up_releases`, and the releases in `test_refusals_in_outages` | Weaker twice. They no longer checked that the spared Hide stayed for later requests, and none let a Hide land between a gateway's reading and its write. Both are back, and pass. The tests of clocks and retry headers went with those mechanisms |
| `test_a_refused_session_is_erased_though_its_gateway_stops` | An expected failure that was deleted and not mended. The promise was withdrawn: a session that got 504 may stay |
| `test_offers` | Slightly weaker: it now also checks that a gateway is told no tokenizer |
| `test_audits`, `test_holdings`, `test_pool`, `test_pulse` | The same checks under new names or defaults |

## Later changes

Another model, which wrote none of these, read them at 8ca335a.

| Tests | Verdict |
| --- | --- |
| `test_choice_orders` (5fbf73e) | As strict about releases. The model now asks the store whether a release founded a family, but either answer binds it: one that joins may free nothing. A Hide in such a request need no longer reach its siblings, and the manual no longer promises that |
| `test_a_release_takes_back_only_the_hides_that_she_had_seen` (5fbf73e) | Weaker: it no longer looked at a sibling, even in a matter. It does again: in a matter the sibling sends the term, and with none it hides it |
| `test_a_row_comes_back_as_it_last_was` (ebe5378) | Withdrawing a lost precedent is now refused, which it checks. Weaker in that nothing showed it could be withdrawn afterwards. It now is, and a further repair does not revive it |
| `…makes_way_at_the_first_read` (ebe5378, 8928120) | Stricter: the first answers must also be right or refused. Vacuum may fail only once the node has logged the blank page |
| `test_a_kept_text_goes…` (f93e129) | Weaker: after the added `leave`, the last part is refused whether or not its text has expired. Expiry is now checked for both texts |
| `test_long_texts`' queue (f7f3b35) | Weaker: nothing bounded the other bytes, and the old bound of 4,000 on all bytes fails, at 4,034. The old `depth` and reading shares give 4,034 too; the cause was not traced. All bytes are bounded again, at 4,100 with parts and as before without. Text is held to the window, 2,000, and reaches 1,997 |
| `test_twins` (f7f3b35) | Stricter in that only one twin raises the alarm. Two tests wait 50 rounds for 40, which is just the 0.5 s that `state_patience_s` gained |
| `test_budget` (f7f3b35, 9c9989d) | Weaker: four tests ran on the old reading shares. They use the shipped ones again, which changes two expected values |
| `test_schedules` (9c9989d) | As strict: it only follows the new result of `Homes.review` |

## Changes for a starved machine

A third model, which wrote none of [these](starved-ci.md), read them at 1dfb911.

| Tests | Verdict |
| --- | --- |
| `test_a_broken_build_is_caught` (238c78b) | Stricter. The build must still break the same promise, and may no longer lose links as well |
| `test_nothing_queues_behind_history…` (ba24d42) | Stricter, since exactly one statement may follow the jam. But a search counts only if it has a payer, and had searches lost theirs, any number could have run unseen. It now waits until one is counted |
| Three of `test_crashes`, and `test_real_servers` (138306f) | The same faults and assertions, with every session sure to be running. They no longer show that the shipped `speed_floor` admits sessions after a crash. The `chaos` tests do, with six sessions |
| `test_six_firms_upgrade…` (c9934b6) | The limits are the same, and `isolated` is the documented answer of a gateway with nobody to hear. Weaker in that it was allowed to the step's end. It is now allowed only until text flows again. Running at a higher priority gives the restart more processor time than it had |

## Changes for whole contracts and for members

A fourth model, which wrote none of these, read them at cd7792a. It ran only the forced order of the first row, and measured the stored bytes.

| Tests | Verdict |
| --- | --- |
| `test_a_change_outlives_its_command_and_its_primary` (cd7792a) | Weaker. The timeout was [a real stop of the store](members.md#two-of-four-seats), and the test's timing was changed to avoid it, while the system was not mended. The old test met that order only by chance. No test meets it now, or holds the recovery from it. `unseated` also returns at once if the newcomer never had a seat, so the unseating need not be exercised. One as strict would wait for the seat, and then try both orders |
| `test_scale` (faa6882) | As strict, and no fault test. It always meant to keep nothing free, but patched a constant that a default argument had already taken |
| `…too_large_for_a_thin_link` (9e99071) | As strict: the same lengths and bound. Twenty equal prompts would now be stored as a few chunks, and random ones cannot be |
| `test_stale_indexes` (972742a) | Stricter: the tables of chunks get rows, under the same faults and assertion |
| `test_what_is_deleted_lives_on_in_no_file` (9e99071) | Slightly weaker. It looks for a plain word, but chunks are compressed, and only those of `prompt_text` list their words. Any other could survive unseen. `test_a_deletion_erases_just_what_no_other_session_has` does decompress them, but not after a batch |
| `test_a_contract_is_stored_once…` (09be201) | Weaker, though no fault test. The bound rose from 5,000 to 7,000 bytes in the commit that moved the cuts. The text is seeded, and its second request takes 5,435 in SQLite, so 5,500 would do there. The first takes 1,492,871, so a second copy would still show |
| `test_membership` (836a73a) | Stricter. The deleted assertions let one disk take a new list, which was the bug. Seven lists must now fail to move it, and most disks must succeed |
| `test_slow_disk` (93490f3) | Stricter: one more test, and the others start their nodes as before |
| `test_bad_links` (609ffa8) | As strict. The pattern follows the added `?prompt=0`, and the test still waits until the request is held |
| `…dropped_inside_the_driver_is_only_lost` (53fb707) | As strict. The fault moved to the method that the store now calls, and the test still checks that it fired |

After that verdict `test_a_change_outlives_its_command_and_its_primary` was put back as it had been. The outage is not mended, so the test can fail when the newcomer takes its seat before it is frozen.

## The build that blends one firm too few

A fifth model, which wrote neither, read d64c0af and 326f029. Together they leave both tests of that build **as strict as before**, and both passed when it ran them once at 2b4b2b0.

They change only the broken build, and no assertion, fault, seed or limit. The build hides a firm from the engine, so `Panel.standing`, which pairs the roster's firms with the engine's counts, would raise in the coordinator's status.
It now returns nothing. Only the gateway's report of what is slow reads that count, and no check does. The patch cannot pass the test by itself: the run must still write tokens, and they must differ from the reference.

d64c0af alone was wrong. It assigned to the class, so the simulation's test would have left the stub in place for later tests in its process. 326f029 mends that.

## A history of more than one page

`test_no_waiter_is_lost_or_doubled_by_crashes_at_the_height_of_an_overload` failed at 481e03b5. It had needed 297 sessions to make a queue, and listed only the newest 200. It now reads every page.
A model that did not write that change read it, and found it as strict.

In the same run two demos both took port 8400, since a port that is only reserved can be reserved again. `demo --port 0` now takes any free one. Two that start together with no `--port` can still collide.
