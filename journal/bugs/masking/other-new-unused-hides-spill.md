# A Hide spilled into another matter

**Found by** a tester of 0.3.0's fixes, a model.

**How it showed.** After two continuations in another matter, that matter kept Hides that none of its drafts used, and could be full.

**Cause.** [The fix for second continuations](leak-new-second-continuation.md) stored such Hides among the session's own choices.

**Fix.** They have a field of their own, and count as another matter's Hides do.

**Test.** `test_an_unused_hide_stays_out_of_another_matter_and_can_be_released` in `tests/store/test_choices.py`, which failed without the fix.

**Cost.** They count towards the 10,000 inherited terms.

**Tried and dropped.** The tester noted that this field can also keep the Hide of a request that is under way and is then refused. That was left: when the session is written the outcome is unknown, and Hide wins.
