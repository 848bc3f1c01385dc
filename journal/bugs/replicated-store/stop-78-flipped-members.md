# STOP-78: a flipped bit in one node's record of members kept the store down

**Found by** a model that attacked [the fix of LOSS-28](loss-28-unreadable-members.md) on real nodes.

**How it showed.** After a power cut, one standby's `members.json` had a changed digit and was still JSON. All three nodes waited, and the status blamed a new list of `nodes`.

The same flip in a store that had once moved, STOP-81, made that node drop a sound member when it became primary, under a clean status.

**Cause.** The record had no checksum, so the node believed it.

**Fix.** The record ends with a checksum, and one that fails it is unreadable. An earlier release's record gets one once its node has seen a primary.

**Test.** `test_a_record_with_a_flipped_bit_is_never_believed` flips every bit in turn. Both of the tester's scripts pass.

**Cost.** The file cannot be edited by hand, which the manual never offered.
