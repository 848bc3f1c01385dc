# LOSS-53: an expiring result file erased its drafts and their Hides

A model that was testing the clients found it.

**How it showed.** An hour after a batch with `output_expires_after`, its draft got 404, and her next draft in that matter sent a hidden term to the firms.

**Cause.** An expiry was treated as her deletion of the file.

**Fix.** It removes only the file and its results. The sessions stay in her history, as they do when an input file expires.

**Test.** `test_a_result_file_that_expires_leaves_its_drafts_and_their_hides` in tests/gateway/batches/test_promises.py. An older test there expected the text to go, and now expects that of the line's `custom_id`.

**Cost.** Whoever wants the texts gone must delete the file before it expires, or the sessions.
