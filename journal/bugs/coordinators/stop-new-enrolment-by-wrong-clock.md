# A coordinator with a wrong clock used up a firm's kit

**Found by** a tester of the operator's tools, a model, by reading.

**How it showed.** `join` saved a certificate that was not valid yet, and a second `join` took the firm for enrolled.

**Cause.** Only renewals were checked for their start.

**Fix.** `join` makes the same check, and tries the next coordinator. Its key is kept, so the kit stays good.

**Test.** `test_a_kit_outlasts_a_coordinator_with_a_wrong_clock` in `tests/coordinator/test_trust.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
