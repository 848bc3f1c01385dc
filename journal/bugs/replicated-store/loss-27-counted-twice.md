# LOSS-27: a standby that reconnected counted twice

**Found by** a model, testing five real nodes. Two were cut off, and the standby's connection was reset on its side alone. They confirmed 100 keys, which were gone after the healing.

**Cause.** `ANY 2 (names)` counts connections, and the old sender lingered with its last position. A joint change asks for two as well.

**Fix.** Each standby streams through a replication slot, which only one connection can use. It makes the slot itself, so it can follow a primary of 988ffa1c. Slots keep no more log than was kept anyway, and each start removes them.

**Test.** `test_a_standby_that_reconnects_is_not_counted_twice` sees two senders at 988ffa1c. `test_modelled_faults.py` has the fault too.

**Cost.** After a one-sided reset, a standby waits up to 10 s for its old sender to time out. A new primary flushes each slot before that standby streams. A standby of 988ffa1c can count twice until it is upgraded.

**Not tried.** Ending duplicates by polling would leave a window.
