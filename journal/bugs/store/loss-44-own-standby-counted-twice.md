# LOSS-44: on your own PostgreSQL, one standby confirmed for two

**Found by** a model, testing real servers. With `ANY 2 (b, c)`, c down and b reconnected, a revocation was confirmed. Promoting c undid it.

**Cause.** `standbys.risk` counted connections, as PostgreSQL does.

**Fix.** If a commit waits for several standbys, the check that follows it requires that many to be still connected, and no name to be shared by one that has no slot.

**Test.** `test_a_standby_that_has_reconnected_does_not_confirm_for_two` fails at 988ffa1c.

**Cost.** Several real standbys with one name and no slots now pause the store, with a message that says what to change.

**Left.** An ordinary role cannot read the standbys' positions. So the check is fooled if, in the one round trip after a commit, the old sender ends and the absent standby is connected but behind. Slots close that.
