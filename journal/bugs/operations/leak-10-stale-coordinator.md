# LEAK-10 again: one start of a stale coordinator turned `ca revoke` round

**Found by** a tester of the fixes for 0.3.0, a model.

**How it showed.** After a machine came back with a replaced authority's identity, the right folder was refused, and the replaced one said "Revoked".

**Cause.** Each coordinator noted its root only once, at its start.

**Fix.** Each puts the note right whenever it differs. Enrolling also lists a grant now, which the same tester showed was missed until a worker served.

**Test.** The last two tests of `tests/wire/test_authority.py`, which failed without the fix.

**Cost.** While coordinators of two authorities both run, the note goes back and forth. Stop the stale one first.

**Tried and dropped.** Nothing else was tried.
