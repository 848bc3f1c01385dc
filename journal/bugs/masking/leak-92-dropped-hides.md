# LEAK-92: a failed line's readable Hides were dropped beside an unknown field

**Found by** a tester, a model, who attacked [LEAK-82's fix](leak-82-second-hide.md), which had caused it.

**How it showed.** A line with `hide` and `relase` failed. Her next draft in that matter, outside the batch, sent the term (3 of 3).

**Cause.** An unknown field kept the Hides from being saved, where it should only bar the later lines.

**Fix.** They are saved, and the later lines are barred too.

**Test.** `test_a_failed_lines_hide_is_kept_beside_a_mistyped_field`.

**Cost.** None.
