# LOSS-10: one damaged record killed every gateway

**Found by** the review tester, a model.

**How it showed.** After a restore with one flipped bit, each gateway died within seconds of starting.

**Cause.** The chore that indexes sessions let a decoding error end the node.

**Fix.** A batch that cannot be read is read one session at a time, and the damaged one is logged and passed over, by searches too.

**Test.** `test_one_damaged_record_keeps_no_other_from_being_indexed_or_found` in `tests/gateway/test_search.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
