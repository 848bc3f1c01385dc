# OTHER-1: a refused request left sessions

**Found by** the clients, record and store testers, all models.

**How it showed.** After a 504, the first of several choices stayed for good. So did a session whose write was stalled in SQLite.

**Cause.** The clean-up missed cancellation and gave up at the store's first failure. The other one looked for the session twice, and the write came later.

**Fix.** All of a request's prompts are checked before the first write. If it then ends in any way, an errand writes a tombstone for each id that it sent, however long that takes, and undoes its releases. Its Hides stay, since another session may rely on them. It is still lost if the gateway stops first.

**Test.** `test_choices_that_lose_the_store_half_way_are_all_erased` in `tests/gateway/test_late_writes.py`; it failed when the clean-up was made to miss cancellation again. No test failed when the clean-up gave up at the store's first failure, so `test_a_refused_session_is_erased_however_long_the_store_is_away` in `tests/gateway/test_refusals_in_outages.py` was added, which did. `test_a_refused_session_is_removed_even_if_its_write_shows_late` hooked the look-up that is gone, and now lands its write after the clean-up has ended. `test_a_refused_prompt_of_a_list_leaves_none_of_the_others` now requires that nothing starts, and shows the erasure with a 429. `test_a_refused_request_releases_nothing` passes on the old code too, where a lost answer saved no choice.

A second model compared the two changed tests with 0.2.0's, and found both stricter. The first now also requires that the late write is refused and the history is empty, and it failed without the early tombstone. The second keeps all its checks and gains one. In `tests/gateway/test_outcomes.py` a hook follows a renamed write, and a deletion before the first read was added to the four after a read. `tests/gateway/test_intake.py` is newer than 0.2.0. It no longer forbids looking a new key up, which only saved time, and which LOSS-5's fix needs.

**Cost.** A tombstone for each refused write.

**A gateway that stops.** Under SQLite a write could wait for its turn in the gateway's child process, and land after the gateway had answered 504 and gone. The child now drops its writes if its node has hung up when the turn comes. `test_a_write_that_outwaits_its_node_does_not_land` in `tests/store/test_abandoned_writes.py` failed without that. A tester, a model, saw from reading that this also dropped a queued undoing. Those are now marked, and still run; `test_an_undoing_that_outwaits_its_node_still_lands` failed without it. On PostgreSQL the gateway itself sends the COMMIT, so a write that is held up before it ends with the gateway.

That left two gaps, which a tester, a model, saw from reading. The cancellations of an OpenAI request whose client had gone were dropped, so those sessions wrote on. And a request's sessions were undone one after another, so only one undoing was queued at the stop. Any write can now carry the mark, as a comment in its SQL, and cancellations do. All of a request's undoings are sent at once. Both cases of `test_a_stopping_gateway_leaves_all_its_tidying_with_a_busy_sqlite` failed without that. Making a cancellation a marked transaction was weighed: on PostgreSQL a frozen gateway would then hold a row that a coordinator's commit needs. A cancellation is still lost if its gateway stops while the store refuses writes, and that session writes on to its limit. `test_an_abandoned_session_is_cancelled_though_its_gateway_stops` is an expected failure.

**Left open.** The session stays if its commit had begun, the answer is lost, and its gateway stops before the store is back: `test_a_refused_session_is_erased_though_its_gateway_stops` is an expected failure. The store then holds the same as when the answer arrived and the gateway sent 201 and stopped, and that session must stay. A second write to confirm it does not help. Before the 201, its own answer can be lost in the same way. After the 201, a gateway that dies between the two would have a confirmed session erased.

**A drain now waits.** Both open cases needed only a SIGTERM during a failover, since a stopping gateway gave those writes 2 s. They now get the rest of `drain_s`. `test_a_draining_gateway_waits_for_the_store_to_take_its_tidying` failed without that.
Such a gateway can take 120 s to stop while the store is away. The three tests of a gateway that leaves first set `drain_s` to 0, which gives them the time that they had. The two expected failures remain, for a gateway that is killed or whose drain runs out.
