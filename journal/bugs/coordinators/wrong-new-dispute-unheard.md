# A coordinator that could not read the store committed tokens of a disputed server

**Found by.** a model, as a lead from reading the code

**How it showed.** On real processes, a coordinator's readers of the store were frozen, and a dispute was then saved, as another coordinator would. It went on committing tokens from that server

**Cause.** A dispute that was saved within a quarter of a second never went through the servers, and nothing tied a commit to a recent reading of the disputes. Also, a dispute discarded lists but not the unsaved tokens that they had decided, of which an outage leaves up to 512 a session

**Fix.** Every dispute goes through the firm's servers at once. A batch waits for a reading that began at most a second before the batch was made (`Vetting.catch_up`). A session with unsaved tokens from a disputed server is let go, and read from the store again (`Sessions.trusted`)

**Test.** `test_a_coordinator_that_cannot_read_of_a_dispute_commits_nothing_from_it` had 2 tokens committed without the fix. `test_unsaved_tokens_of_a_disputed_server_are_decided_again` covers the sessions

**Cost.** After an outage, or while a reading takes over a second, a commit waits for one more reading. A session that is let go pauses for about two rounds of heartbeats. For the cost on a distant store, see `bug-stop-new-commits-on-a-distant-store.md`

## The last second, and batches under way

**How it showed.** A batch that had gone to the store, or that `Ledger._settle` repeated, was not called back. A coordinator that no server told could commit for up to a second more.

**Fix.** The append names the disputes that its coordinator has heeded, and the store refuses it if it has another. A refused session is read again at the same epoch, so a first attempt whose outcome was unknown could have landed beside the new tokens. `_settle` therefore raises the epoch of what its repeat did not write.

**Test.** Two cases of `test_no_token_of_a_server_is_committed_once_the_store_has_its_dispute` were expected failures, and now pass. `test_an_append_must_have_heeded_every_dispute` covers both databases. `test_an_append_that_a_dispute_refused_in_an_outage_cannot_land_later` fails without the raised epoch.

**Cost.** Every commit looks for disputes among the documents, by the index where the collation is C. Settling after an outage takes one more write. All sessions of a refused batch pause, whether or not that server had a part in them. Tokens from before anyone noticed the fault stay, as do those of a statement that had begun before the dispute was saved.

**Considered and not built.** A check before each repeat: the store itself holds a write for up to 15 s until it finds a primary, so most failovers would pass that check and still send it late.
