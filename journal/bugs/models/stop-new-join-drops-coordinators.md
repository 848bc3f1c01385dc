# A second `join` dropped the coordinators that the firm had added

**Found by** the operator tester, a model.

**How it showed.** After `join` was run again, `worker.toml` listed only the kit's coordinators. The others could then run no session.

**Cause.** The kit's list overrode the file's.

**Fix.** The two lists are joined.

**Test.** `test_joining_again_keeps_the_coordinators_that_the_firm_added` in `tests/models/test_check.py`, which failed without the fix.

**Cost.** A coordinator that is gone stays listed until the firm deletes it.

**Tried and dropped.** Nothing else was tried.
