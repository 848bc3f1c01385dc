# STOP-86: lost triggers that make checksums went unnoticed

**Found by** a tester, a model, who blanked a page of `pg_trigger` to attack the fix for LOSS-37. Nodes opened, and each write then left a stale checksum.

**Cause.** Only some servers get those triggers, so the list of those that a store must have lacked them.

**Fix.** Each function that makes a checksum must have its trigger.

**Test.** `test_a_lost_trigger_that_makes_checksums_is_named`.
