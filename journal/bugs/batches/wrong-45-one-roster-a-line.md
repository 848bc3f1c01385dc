# WRONG-45: a line spanned rosters, and a restored line changed its text

**Found.** Testers (models) edited the roster while a line with `n: 128` started, and restored a backup from before a line had started.

**Cause.** A line's choices were separate writes, and a retry kept those that had landed. Its ids followed from its batch, but its default seeds were drawn anew.

**Fix.** The choices are one write (`bug-loss-41-started-lines.md`). Default seeds come from the session's id and the batch's key, and the date from the batch.

That alone failed: a line that a restore runs again can meet another roster or other Hides. So in a restored or moved store, new lines' ids end in eight digits of its lineage, and schema 8 lets such an id erase its line too. A digest of the roster and prompt would have kept more ids, but would put a trace of the prompt into records of removals. A recovery from the archive that loses its last commits keeps the lineage, and has only the seeds to rely on.

**Tests.** `test_a_gateway_may_stop_at_any_write_though_the_roster_changes_and_the_input_goes`, `test_a_line_that_a_restore_runs_again_gets_new_ids_which_still_erase_it`.

**Cost.** A chat template is told the day on which the batch was made.
