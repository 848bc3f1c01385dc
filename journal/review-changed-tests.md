# A review of the tests that changed after 0.2.0

A reviewer, a model that wrote none of them, read each change that took lines from a test or its helpers between `4306bb9` and `a6e7f57`, and the four [fault tests that had been loosened](bugs/coordinators/other-16-loosened-tests.md).
A verdict rests on reading unless its row reports a run. The tests that start clusters or store nodes were read and not run.

Another reviewer, a model, did the same [from there to `861ccf0`](#from-a6e7f57-to-861ccf0).

## Weaker, and restored

No restored assertion showed a bug.

| File under `tests/` | Change | Verdict |
| --- | --- | --- |
| `engine/test_endings.py` | Every session got 2,000 more steps, and not only those that had rested | Weaker. None may be left after the first 2,000 again |
| `engine/test_scheduling.py` | The clock jumped a second before a bulk job arrived | An easier workload, and not needed. The jump is gone. The warm-up keeps its 120 rounds, since it no longer ends in 100; it measures nothing |
| `engine/test_slowness.py` | The case of two answers of 0.9 s was dropped | Weaker. It is back |
| `coordinator/test_sessions.py` | `resumed` went with its field. It served to send the tags of a session that had waited | Weaker. The test now finds the tag in the work sent |
| `gateway/test_outcomes.py` | A deletion before the first read gave every route its 404, so no race had to happen | Weaker. The three routes that read more than once must meet one again |
| `gateway/masking/test_on_the_page.py` | Any row that hid the name would do | Weaker. It must be her matter's only choice for that name |
| `gateway/sign_in/test_leaving.py` | An old login was tried before signing out, but no longer after | Weaker there, stricter elsewhere. It is tried at both times |
| `test_compile.py` | Skipped altogether without PyTorch | Weaker. The stand-in is checked either way |

## The four that had been loosened

| File under `tests/` | Change | Verdict |
| --- | --- | --- |
| `simulation/world.py` | A cap may fail a session only if no server of the firm declared a full one. A pause needs a better server to have been away | As strict. Its two broken builds are caught (run) |
| `coordinator/test_ownership.py` | The coordinator is healed again. One assertion is reversed: if it is well and the others are cut off, sessions return in round 8, where none could for 20 | Rightly different. Sessions must leave a coordinator that has lost a firm after about 1.5 s ([coordinators](../docs/coordinators.md)), which the old assertion forbids. Its purpose was an idle coordinator that only seems well, and with that fault put into the bench, two of the four cases of loss fail (run) |
| `engine/test_copies.py` | Rebalancing is on, and the first alarm must hand the share over, at the exact time. It has 4 sessions, where it had 32 | As strict. With 32, all of them finish before any quiet spell (run) |
| `independent/checker.py` | No 429 is allowed | As strict: the rule is that of `5b9b6e0` |

## The rest

| File under `tests/` | Change | Verdict |
| --- | --- | --- |
| `independent/`, and the chaos tool's `machine.py` and `site.py` | One module freezes and kills processes. Two faults are new | Stricter. Times are the same, and a test keeps the product out of the judge |
| `replica/test_election.py`, `model.py` | A larger model, with four more kinds of fault | Stricter. The old model also passes, and the new one catches the old broken rule that trusts restarted nodes (run). Its exception for old disks holds only during an upgrade |
| `replica/test_failover.py` | Up to five tries to catch a rewind, which is now also damaged | As strict. Only the staging is repeated, and a failure in any try fails the test |
| `replica/test_fitness.py` | The test of a wider receive buffer went | Its code [went too](half-working.md), and nothing promised it |
| `replica/scale.py`, `trio.py` | New interfaces | As strict |
| `engine/test_scheduling.py`, a stalled firm | Under half of the nodes asked for is now demanded only at the former patience. The default gives 226 of 449, and so fails the old line (run) | Stricter in what the firm does: exactly the live nodes, and under 280. 0.2.0 scored 816 and was allowed 1,384 (run). The ratio at the default is no longer tested |
| `engine/test_scheduling.py`, others | Four sets of seeds, and three waves | Stricter |
| `engine/test_slowness.py`, lists | Under half of a quick firm's is now demanded at 40 ms. At 20 ms it is 1,134 of 1,827, and so fails the old line (run) | Stricter in what the firm does: under 1,500, where 0.2.0 scored 2,502 and was allowed 4,448. Without the price, both new bounds are broken (run) |
| `engine/test_slowness.py`, prices; `test_clock.py`, `test_need.py` | Inputs follow new tuning, with the same limits | Rightly different: a quarter of a round is now free ([scheduling](../docs/scheduling.md)), and the patience and the rule for a rush changed |
| `engine/test_exact.py` | A session pauses while the generous twins hang, and its winner is hidden | Rightly different: it pauses while a server that might prove its token is away, and a flat row is now a proven tie. It still may not fail |
| `engine/test_homes.py` | 120 sessions, where it had 200 | Rightly different: firms take turns at checking. `test_spans.py` pins one in a hundred |
| `simulation/`, others; `coordinator/`, others; `worker/`, `wire/` | New interfaces and more cases | As strict or stricter |
| `upgrade/` | Two files became one, with a third release. The old protocol's number is exact | Stricter |
| `store/test_backups.py` | The restore is interrupted in another function | As strict |
| `store/test_schema.py` | A record of removals no longer carries an unknown table | Rightly different: it holds nothing that a lawyer typed. The old assertion stands for a restore from the old store |
| `store/test_terms.py` | Rewritten for the new way of keeping choices | As strict, with `test_choices.py` and the page's test of an old draft |
| `store/test_choices.py` | Its gateway never counts as cut off | Harmless: the file is new, its coordinator sends no heartbeats, and `gateway/test_isolation.py` tests that |
| `gateway/masking/test_revealing.py` | Also checks what is held back | Stricter |
| `gateway/page/`, `gateway/test_sessions.py` | New wording. A late write is refused, and not removed afterwards | As strict or stricter |
| `gateway/test_serving.py` | `/health` gives 503 when cut off | Rightly different: [the API](../docs/api.md) now promises it |
| `documents/test_documents.py` | A hidden row's text is hidden too | Rightly different: a row with only its end mark hidden is now read, which `test_word_layout.py` tests |
| All others | Names, arguments and moved helpers | As strict |

## From `a6e7f57` to `861ccf0`

This reviewer read every removed or changed line, and the assertions and cases that came and went between those commits.
Nothing under `independent/` or `simulation/` changed, nor did the chaos tests. No restored check showed a bug.

### Weaker

| File under `tests/` | Change | Verdict |
| --- | --- | --- |
| `store/test_connections.py` | The server's limit on unused connections was off in every test | Restored in the three tests that fill no server. In the other six, a server that made room by itself would undo the fault |
| `store/test_connections.py` | The crowded server had 20 connections, where it had 8 | Restored as one more case, which passed 45 times in 45 (run). Several gateways now fill it, since one no longer can. The heartbeat still has 3 s |
| `replica/test_blank_outcomes.py` | The case that a rollback's blank outcome is no damage went with the old check | Not restored. It still holds, before and after the seal (run) |
| `gateway/masking/test_finding.py` | Three cases of prose below a link were dropped | Not restored: `Non-payment`, `365` and `Buyer's` are hidden with the link (run). Three cases of links demand [the opposite](bugs/masking/leak-new-wrapped-links.md), and the manual says that the next word is hidden in doubt |
| `gateway/masking/test_hiding.py` | A hidden `kqv` is no longer demanded in `xkqvx`, `kqvag` and `kqvaps` | Not restored: all three are sent (run). Hiding there [spelt terms out](bugs/masking/leak-new-short-terms-and-marks.md) in ordinary words, and the manual states the rule |
| `documents/test_wrapped_addresses.py` | The email breaks before its @, and no longer after | Not restored. A break after it is still kept (run) |

### Expected failures that gave way to a lesser demand

| File under `tests/` | Change | Verdict |
| --- | --- | --- |
| `engine/test_losses.py` | After two losses at once, sessions may pause | The old demand is [still not met](bugs/coordinators/stop-5-copies.md). The new test bounds who pauses and for how long, and checks the text. The other case is unchanged |
| `store/test_restores.py` | A page before an early backup's tombstone is refused | Rightly different: [the right page cannot be known](bugs/store/wrong-19-history-after-a-move.md) |

### The rest

| File under `tests/` | Change | Verdict |
| --- | --- | --- |
| `replica/conftest.py`, `trio.py` | A failure shows the logs. Single nodes can be stopped | As strict, with the same limits |
| `replica/test_damage.py`, `test_disks.py`, `test_failover.py`, `test_machines.py`, `test_pages.py`, `test_slow_disk.py` | Roles are read once the load runs | As strict. The fault meets the role that it is meant for |
| `replica/test_rejoining.py`, `test_upgrade.py`, `test_identities.py` | Up to three tries to make a primary diverge, or to start a node before its certificate expires. A primary is no longer frozen just before a power cut | As strict. Only the staging is repeated, and the primary's senders stay frozen |
| `replica/test_blank_outcomes.py`, others | One wrong bit and unread rows must be found, and only the victim condemned | Stricter. The tests of blank lengths went with their code |
| `replica/test_copies.py` | The primary no longer stays in office with a bad page | Rightly different: it must now be named and healed |
| `replica/test_subtransactions.py`, `model.py` | All three nodes meet the savepoints, under load. A damaged vote names its place | Stricter |
| `store/test_sqlite.py`, `drafter/`, `lab/`, `gateway/test_shares.py` | `asyncio.timeout` for `wait_for` | As strict, with the same times |
| `store/test_terms.py`, `test_choices.py` | Each release has its own row, so tests ask what is in force | As strict. An undoing must restore the very rows, and two expected failures now pass |
| `store/test_restores.py`, retention | A shortening with no date is not repeated | Rightly different: it could erase what must be kept |
| `upgrade/test_stores.py` | A node opens the store, where a command did | Rightly different: a command must now leave it unmigrated, which a new test shows |
| `gateway/sign_in/test_leaving.py`, `page/test_second_thoughts.py` | Stopped clocks, younger logins, and real outages | Stricter |
| `gateway/test_refusals_in_outages.py`, `client/test_client.py`, `coordinator/test_blame.py`, `worker/test_stopping.py` | Tests went with fixes that were undone | Each of those bugs has an expected failure again |
| All others | Names, arguments, more cases, and the first review's own changes | As strict |

### Tests that were run without their fixes

Each fix was undone in a copy of the tree. The bugs' own files have the details.

| Tests | Result |
| --- | --- |
| A damaged standby against old disks, as a unit and on real nodes; the five doubling templates; both signals that wake a worker | All failed |
| 70 savepoints; the three of `replica/test_copies.py`; a copy's wrong outcome | All failed |
| `coordinator/test_vetting.py` | Every case failed. None fails for want of `Vetting.catch_up` alone, since the store now refuses such a commit |
| `coordinator/test_disputes.py` | Every case failed, but the late save with one server trusted. The first test passed its restart with coordinators that did not read the store, since the twins disagreed anew. It now fails there |
| WRONG-2's lists, WRONG-15, WRONG-18 and the three parts of LOSS-10 | Each test failed, as their files say |
| An email that wraps twice, and a gap before a quote | Both failed. The struck `Buyer's` passes without the rule for `'s`, since struck text leaves no gap. In white it fails without the rule, and passes with it |

### The clock in `gateway/sign_in/test_unfinished.py`

A return's clocks are now stopped, and the tests wait for the service worker. With every return held up for 33 s, four of five cases failed before, and none does now.
Seven broken builds of the page fail the same cases before and after. An eighth, which does not wait for its service worker, passed seven chosen cases both times.
The limits on single steps remain, such as the gateway's 10 s for a provider, and two tests need their next try within 98 s.

## After `861ccf0`

Models that had not written the changes checked each changed test, mostly by reading. Two had become weaker. The test of abandoned connections no longer swept at every dial, which is restored.
The test of Firefox's reload, now an expected failure, lost its case with no connection. `test_two_nodes_that_lack_a_commit_wait_for_the_third` now waits for all three nodes to answer, and demands the same roles.

## From `988ffa1c` to `9aa7feb4`

A model that wrote none of them read each change. A verdict rests on reading unless it says "run". Broken builds were scratch copies.
Nothing under `chaos/` or `independent/` changed.

| Tests | Verdict |
| --- | --- |
| `test_a_former_primary_confirms_nothing_until_it_is_rewound`, `test_one_of_only_two_copies_is_not_rewound` (46eca670) | **Weaker.** A standby's receiver gets SIGTERM, where it got SIGKILL. With SIGKILL both pass at 988ffa1c, and both now wait in vain for a primary (run, once each). That is STOP-68, the cost of [LOSS-25's fix](bugs/replicated-store/loss-25-own-recovery.md). Their assertions are the same, but STOP-68's expected failure tests only the rule. Keep the SIGKILL form on real nodes, as a strict expected failure |
| `by_hand.py`; replicated cases of `test_repair.py`, `test_lost_rows.py` | Stricter than 988ffa1c, which had none, and with the assertions that they had before ce16b73f. All 15 pass, and a repair that waits 10 s and ignores its copy fails the one tried (run). The primary's own repair is held off, so none races a repair by hand. The added rows would hide a lost row of `migrations`, which no case removes |
| `test_repair.py`, a blank page of `live` | As strict. Three pages are blanked, where one was. With one, a session of hers is read without an error, so the old form fails (run). The assertions are the same |
| `test_last_copies.py` | As strict. The first spoiling stays, and the second only undoes a standby's fresh fetch. A node that ignores a bad block that it has replayed fails it (run). `spoil` also removes the spare log now; mending from that is tested in `…reconnects_copies_no_bad_block` |
| `test_urgent_reads.py` | As strict: the stand-in gained a field. It fails if the disputes are read like anything else (run) |
| `test_concerns.py` | As strict. It waits on the renamed document, and counts only series of 1, since absent problems now export 0. It fails if a dead gateway goes unnamed (run) |
| `simulation/` | Stricter: one more world. With the old and the new `world.py` and `schedules.py`, 40 seeds end with the same counts, clock and random state (run). Old tests keep their 50,000 calm moves; only the new one has 400,000 |
| `firms/lawyers.py` | Stricter. Broken connections, cut streams and `draining` were accepted at any time, and now only while the operator restarts (run, on the filter alone) |
| `promises/test_overload.py` | As strict. The queue is filled again before the kills, which only adds load. The check that the overload lasts until the crash is back, and each added session is checked |
| Three of `promises/test_crashes.py`, `test_real_servers.py` | Stricter: the shipped admission is on. Both files are as they were before 138306f |
| `replica/test_recovery.py` | As strict: the stand-in ends the loop another way. It fails if a slow database is stopped while a node is away (run) |
| `replica/test_membership.py` | As strict. It asks the node's real gate, and passes with the old line too (run) |
| `replica/test_lost_pages.py` | As strict. The stand-in reports as a coordinator does; no assertion or limit changed |
| `replica/test_offsite.py` | Rightly different: a restore into a store with the old `offsite` is [now refused](../docs/archive.md), which it checks. The 10 s stand. The test of old disks is stricter |
| `replica/test_archive.py` | Rightly different, and no fault test. One case keeps three backups for two, since a backup now goes only once its successor is old. A new case pins that. The cases of size are the same |
| `replica/test_upgrade.py`, `trio.py`, `firms/installation.py`, `store/harm.py`, `conftest.py` | As strict: more cases, a moved helper, and a wait for an idle machine before a heavy test starts |

Later, `test_a_bad_page_of_a_template_is_not_passed_on_and_is_healed` timed out once on a busy machine. Its logs show that the new store's first backup met the page before the copy did, and that the store healed.
It and `test_bad_pages_that_hold_no_data…` now spoil the page after that backup, so that only the copy can find it.

## From `9aa7feb4` to `e5cf2406`

A model that wrote none of them read the changed tests of overload, disputes, adapters and the replicated store, and ran none. Other models had read those of masking, turns, restores and archives as they attacked each fix.

| Test | Verdict |
| --- | --- |
| `test_no_waiter_is_lost_or_doubled_by_crashes_at_the_height_of_an_overload` | The old form was wrong: bulk work that has ended never queues, so its loop could not end. Why it had ended was not seen, since the logs were gone. The new form had other seeds, and could let the batch end before the crash. Both are mended since. It still replaces bulk work that only sometimes fails to give way, and its key now counts as no flood |
| `test_another_programs_savepoints_are_ended_before_they_outlast_the_log` | It tolerated the end of an innocent writer in its old case. That is mended since |
| `test_a_twin_drops_the_states_of_a_server_that_fails_its_probes` | **Weaker in timing.** It wanted the drop by the time that the link returned, and then waited for it. It is as strict again, since a twin's greeting now has its doubts |
| `test_a_coordinator_that_missed_the_whole_dispute_drops_the_process_too` | **Slightly weaker.** It no longer wanted the firm distrusted exactly once. It does again |
| `test_choices.py`, `test_choice_orders.py` | Looser about references to first drafts, and about Hides that must not hold. `test_lines.py` covers the latter |
| All others | As strict, or stricter |

## From `988ffa1c` to `c4a1dc9f`: files that had no verdict

The reader, a model that wrote none of them, read the removed and changed lines. It ran only the test that it restored.

| Tests | Verdict |
| --- | --- |
| `gateway/masking/test_verbs.py` | **Weaker, and restored.** Four statements with "Engage" went when two others came. They pass (run three times) |
| `test_a_nudge_that_is_out_of_date_writes_nothing` | **Slightly weaker.** A nudge now has no copy of the session, and must open nothing, which is stricter. But the test no longer knows that each coordinator has handled it, and only waits for one later session. Not restored: no counter shows an ignored nudge |
| `promises/test_overload.py` | The first seeds are back, a batch must be running just before the kills, and every batch is checked. **Still easier in two ways:** bulk work that ends is replaced, and `user_share = 1.0` keeps the one key from counting as a flood. Not restored, since the old loop could not end |
| `coordinator/test_room.py` | A lesser demand beside the old one. Above the budget, the old bound is a strict expected failure (OTHER-42). The new case leaves out only the moment of the probe |
| `replica/test_subtransactions.py` | As strict. The old case again fails if an innocent writer is ended. Only the new case, a program that calls itself enbanc, allows that. The expected failure is as at 988ffa1c |
| `sabotage/builds.py` | As strict. The test still wants a wrong text, and no complaint of links. A refused answer is filed whole or not at all, so the second try adds no fault of its own. With latecomers off too, it shows that the checker catches stale lists, and says nothing of that guard |
| `coordinator/test_links.py` | As strict: the exact count now includes the probe's three tokens |
| `coordinator/test_sessions.py`, `test_vetting.py`, `upgrade/test_stores.py` | Stricter: a twin's unsaved tokens must go too, and there are more cases and one more release |
| `store/test_damaged_texts.py`, `test_sessions.py`; the audit in `coordinator/test_consortium.py` | As strict: another class of connection, and a new name |
| `engine/test_twins.py` | The strays have their first deadline again, 42 rounds where they had 100, but with a fixed measure of cost. With few sessions both twins now read, which is [the cost of WRONG-36](bugs/models/wrong-36-state-digests.md), and the count is exact |
| `engine/test_room.py`, `worker/test_landlord.py` | Rightly different: a shorter session may now [borrow room](../docs/prefix-cache.md). Only a borrower may pass, and the limits are the same |
| `engine/test_spans.py`, `test_contracts.py`, `test_homes.py` | As strict. Checks begin with the first session, states that a twin sends whole count as restored, and `distrust` lost its arguments |
| `gateway/test_late_writes.py`, `test_refusals_in_outages.py`, `test_openai.py` | Rightly different: choices are saved in one write, so a fault comes before or after it. The outcomes are the same or stricter. One expected failure now passes, with a shorter wait for a dead gateway |
| `gateway/batches/test_promises.py` | Rightly different: a rule [fails the sessions that wait](bugs/masking/leak-27-waiting-sessions.md), and lines that a restore runs again must have new ids |
| `gateway/test_contracts.py`, `test_held_up_releases.py`, `test_waiting.py`, `test_sessions.py` | Rightly different: a deletion erases her later prefills too, a release names what it has seen, a late error [cannot be parsed](../docs/openai.md), and a nudge has only an id |
| `store/test_restores.py` | As strict: the one moment is now read from each session's ending |
| `gateway/page/test_revisions.py`, `client/test_commands.py`, `gateway/masking/test_hiding.py`, `models/test_architectures.py` | No fault tests. They follow changed rules: a stopped revision strikes less, a release frees less, long texts share no cache, and large values stay in float32 |
| All others that lost lines | As strict or stricter: stand-ins, names, arguments, more cases, and a mark of an expected failure that went |

## From `5c5c15ac` to `7e29524c`

A model that had not written them read these.

| Test | Verdict |
| --- | --- |
| `test_catalogue.py`, `test_identities.py`, `test_last_copies.py`, `test_subtransactions.py`, `test_twin_archive.py` | As strict. Each now waits for a state that it had assumed. The races were found by reading |
| `test_choice_orders.py` | Its model now counts a first draft with a Hide as kin, as the product does since LEAK-89 |
| `test_a_statement_is_no_instruction_whatever_stands_before_its_verb` | It had lost its four cases with "Engage". They are back |

`test_witnesses.py` failed under each of 11 mutations of its fix.

`test_disputes_are_read_while_other_reads_fill_a_slow_store` failed once a coordinator's first review made two readings. It had set the store's measured delay once, and the first reading measured it anew. The store now counts as slow throughout. The test still fails if the reading is not urgent.
