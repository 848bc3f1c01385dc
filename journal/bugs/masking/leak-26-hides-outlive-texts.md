# LEAK-26: a Hide lived only as long as the text that came with it

**Found by** a tester (a model), who read what a firm's back end scored.

**How it showed.** A Hide that came with a prefill was gone once she deleted an unrelated draft, or after an hour. One in a batch's failed line was never saved, and the later lines sent the term. Yet a deleted contract stayed in a later prefill.

**Cause.** A matter's choices go with the last session that refers to them, and enbanc erased prefills unasked. A failed line had no session. A deletion spared later prefills.

**Fix.** A *holder* is an ended, unlisted session with no text. A prefill that makes a Hide in a matter saves one in its own transaction, and a failed line saves its Hides under one. Any deletion of a draft or a result file now erases all her prefills. A holder goes with its prefill if she deletes that, with the error file, with any later draft of the matter that she deletes, or by retention. Triggers, backups and the schema did not change.

A line whose Hides cannot be parsed or saved says so in its result, so that a gateway which takes over knows too. The later lines of its matter then fail, or of every matter if that is unknown. Stopping the batch was considered, but would have cancelled the earlier lines.

**Tests.** In `tests/store/test_hidden_names.py`: `test_a_prefills_hide_outlasts_it…`, `test_a_deletion_erases_her_later_prefills_too`, `test_a_failed_lines_hide_holds…` and `test_a_hide_that_cannot_be_kept…`.

**Cost.** If no draft follows such a prefill, the matter's terms stay until retention, and no list shows them. Erasing the holder with an *earlier* draft would have lost a Hide that 0.4.0 kept. An unrelated deletion now ends a prefill that is being read.
