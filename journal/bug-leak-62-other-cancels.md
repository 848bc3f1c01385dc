# LEAK-62: some cancels left the prefill of their text

**Found by** a model that attacked LEAK-55's fix. **Partly fixed.**

**How it showed.** A firm read a waiting prefill after `POST /v1/responses/{id}/cancel`, or after any cancel if the text was short and followed by other words.

**Cause.** Only the native route withdrew prefills, and they are matched by their first 1,000 characters.

**Fix.** Both routes withdraw them: `test_cancelling_a_response_withdraws_the_prefill_of_its_text`.

**Open.** `test_stopping_a_session_withdraws_a_short_prefill_with_other_last_words` is expected to fail, and no fix was tried. The page approves no text so short.
