# WRONG-45: a line spanned rosters, and a restored line changed its text

**Found.** Testers (models) edited the roster while a line with `n: 128` started, and restored a backup from before a line had started.

**Cause.** A line's choices were separate writes, and a retry kept those that had landed. Its ids followed from its batch, but its default seeds were drawn anew.

**Fix.** The choices are one write (`bug-loss-41-started-lines.md`). Default seeds come from the session's id and the batch's key, and the date from the batch.

**Part is open.** A line that a restore runs again can meet another roster, or other Hides, and then has another text under the same id. Ids cannot depend on those, since a tombstone must name its line even in an older backup.

**Tests.** `test_a_gateway_may_stop_at_any_write_though_the_roster_changes_and_the_input_goes`, `test_an_id_that_a_restored_batch_gives_again_names_the_same_text`, whose case with a new roster is expected to fail.

**Cost.** A chat template is told the day on which the batch was made.
