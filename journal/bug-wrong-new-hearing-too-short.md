# A hearing cleared two faulty servers

**Found by** a tester of the coordinator's fixes, a model.

**How it showed.** Two of three servers were wrong far down a list of 128, each in its own way. Both differed from the sound one, agreed at their hearings, and were seated again.

**Cause.** A hearing always asked for an `exact` first list, of up to 32 entries, which left out what had differed.

**Fix.** It asks with the disputed session's own settings.

**Test.** `test_a_hearing_asks_for_as_long_a_list_as_was_disputed` fails without the fix.

**Cost.** A witness whose cap is below a plain session's `k` may be unable to vouch for its twin, which then needs the operator.

**Not fixed.** Both need two faulty servers of one firm at once.

- A dispute that arose in a follow-up is heard on the first list alone.
- Two servers that are wrong in the same way clear each other, and then decide tokens. The coordinator sees the same answers as when those two are sound and the third is faulty, so only giving up hearings would prevent it.
