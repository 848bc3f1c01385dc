# OTHER-1: a refused request left sessions

**Found by** the clients, record and store testers, all models.

**How it showed.** After a 504, the first of several choices stayed for good. So did a session whose write was stalled in SQLite.

**Cause.** The clean-up missed cancellation and gave up at the store's first failure. The other one looked for the session twice, and the write came later.

**Fix.** All of a request's prompts are checked before the first write. If it then ends in any way, an errand writes a tombstone for each id that it sent, however long that takes, and undoes its releases. Its Hides stay, since another session may rely on them. It is still lost if the gateway stops first.

**Test.** `test_choices_that_lose_the_store_half_way_are_all_erased` in `tests/gateway/test_late_writes.py`; on the old code it fails for want of a session's id, which shows nothing. `test_a_refused_session_is_removed_even_if_its_write_shows_late` hooked the look-up that is gone, and now lands its write after the clean-up has ended. `test_a_refused_prompt_of_a_list_leaves_none_of_the_others` now requires that nothing starts, and shows the erasure with a 429. `test_a_refused_request_releases_nothing` passes on the old code too, where a lost answer saved no choice.

**Cost.** A tombstone for each refused write.

**Tried and dropped.** Nothing else was tried.
