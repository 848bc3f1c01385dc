# LEAK-71: waiting sessions ran despite a restore's masking rule

**Found by** a model, as a lead from reading. A test with a gateway then showed the sessions still open.

**Cause.** A restore that knows no later state gives every firm a masking rule. Unlike `users mask`, it left the sessions that had no token yet. A later rule, Hide or revocation may have withdrawn any of them.

**Fix.** Such a restore fails them all, and says why in each.

**Test.** `test_a_waiting_session_is_not_sent_if_nothing_knows_whether_it_was_withdrawn`.

**Cost.** Their users send them again. With a record of removals or an archive's end they go on, so a withdrawal that is later than that is lost with [its cause](leak-23-forgotten-hides.md).
