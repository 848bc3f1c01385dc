# LEAK-62: some cancels left the prefill of their text

**Found by** a model that attacked LEAK-55's fix.

**How it showed.** A firm read a waiting prefill after `POST /v1/responses/{id}/cancel`, or after any cancel if the text was short and followed by other words.

**Cause.** Only the native route withdrew prefills, and they were matched by their first 1,000 characters.

**First fix.** Both routes withdrew them. That left short texts, and the page's Stop after a change of mode, which lays the contract out otherwise.

**Fix.** Texts are no longer compared. Cancelling or hanging up on a session with no token fails all her prefills that have none. A cancel does so first, so that they cannot take its place.

**Tests.** `test_stopping_a_session_with_no_token_withdraws_her_prefills_that_wait` replaces one that wanted other prefills spared. Also `test_stopping_a_session_withdraws_a_short_prefill_with_other_last_words` and `test_cancelling_a_response_withdraws_the_prefill_of_its_text`.

**Cost.** An unrelated prefill stops too, and its contract is read when its draft starts. For batches, see [LEAK-87](leak-87-batchs-prefill.md).
