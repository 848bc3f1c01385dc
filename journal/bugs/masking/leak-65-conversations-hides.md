# LEAK-65: a failed line's Hide was dropped in a conversation

**Found by** a tester, a model.

**How it showed.** A batch's line continued an answer, hid a term and failed. The next line of that conversation sent the term.

**Cause.** Only `matter` and `previous_response_id` were known as places for a failed line's Hides, and only lines that stated a matter were barred.

**Fix.** A line's sources are all the sessions' ids in it. Its Hides are saved with them. If any line's cannot be saved, every later line that has a source is barred.

**Tests.** `test_a_failed_lines_hide_holds_in_its_conversation` and `test_a_hide_that_is_not_kept_bars_its_conversation`.

**Cost.** Lines of unrelated conversations are barred too. A chat with an answer's id starts alone, like any line that may be masked.
