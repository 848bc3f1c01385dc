# WRONG-63: a line that ran again gave an old session's id to another text

A model that was fixing batches found it by reading.

**How it showed.** A store went back to an earlier state without `enbanc store restore`, as after the database's own recovery. Its batch ran the lost lines again, on another roster, under ids that clients already had.

**Cause.** An id followed from the batch, the line and the store's list of restores, which such a store does not change. The last choices of a line that 0.4.0 had half saved took their old ids after any restore.

**Fix.** Each attempt to start a line draws the last 12 digits of its ids, and saves them in the line's row. Sessions that have no row are found by the start of their ids. Default seeds leave those digits out, so a line that runs again on the same roster and Hides writes the same text.

**Tests.** `test_a_store_that_has_silently_gone_back_gives_no_id_again`, `test_lines_that_an_earlier_version_started_go_on` and `test_a_line_whose_row_was_given_up_keeps_its_sessions`, in tests/gateway/batches/test_takeovers.py.

**Cost.** Every new session of a batch has 52 digits, where 0.4.0 gave 40. With 48, OpenAI's own ids of messages would pass for ours.
