# STOP-6: two abandoned previews held everybody's masking

**Found by** the privacy tester, a model.

**How it showed.** Another user's one-line masked draft took 21 s.

**Cause.** One ligature becomes 18 letters, so a passage grew after it was cut. And a hang-up freed the user's turn while her thread ran on.

**Fix.** Detection does not expand a character past four. Its threads are metered like the others: one for each user at a time, charged to her.

**Test.** `test_a_passage_cannot_grow_as_it_is_made_plain` and `test_abandoned_detections_hold_only_one_thread` in `tests/gateway/masking/test_finding.py`, which failed without the fix.

**Cost.** Detection counts against a user's share of a busy gateway.

**Tried and dropped.** Nothing else was tried.
