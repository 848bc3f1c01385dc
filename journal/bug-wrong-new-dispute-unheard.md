# A coordinator that could not read the store committed tokens of a disputed server

**Found by.** a model, as a lead from reading the code

**How it showed.** On real processes, a coordinator's readers of the store were frozen, and a dispute was then saved, as another coordinator would. It went on committing tokens from that server

**Cause.** A dispute that was saved within a quarter of a second never went through the servers, and nothing tied a commit to a recent reading of the disputes. Also, a dispute discarded lists but not the unsaved tokens that they had decided, of which an outage leaves up to 512 a session

**Fix.** Every dispute goes through the firm's servers at once. A batch waits for a reading that began at most a second before the batch was made (`Vetting.catch_up`). A session with unsaved tokens from a disputed server is let go, and read from the store again (`Sessions.trusted`)

**Test.** `test_a_coordinator_that_cannot_read_of_a_dispute_commits_nothing_from_it` had 2 tokens committed without the fix. `test_unsaved_tokens_of_a_disputed_server_are_decided_again` covers the sessions

**Cost.** After an outage, or while a reading takes over a second, a commit waits for one more reading. A session that is let go pauses for about two rounds of heartbeats. A batch that has gone to the store is not called back, and a coordinator that no server tells can commit for up to a second more. Those are the two expected failures of `test_no_token_of_a_server_is_committed_once_the_store_has_its_dispute`. For the cost on a distant store, see `bug-stop-new-commits-on-a-distant-store.md`

**Still open.** `Ledger._settle` repeats a batch whose outcome is unknown, even if a dispute has come since. That is one batch, decided before the dispute was known. A check before each repeat was considered and not built: the store itself holds a write for up to 15 s until it finds a primary, so most failovers would pass that check and still send it late

**Tried and failed.** Considered and not built: a condition in the store's append. It would close that last second, but adds a search of the documents to every commit, and tokens from before anyone noticed the fault stay anyway.
