# Each stream kept its own copy of its matter's terms

**Found by** a tester of the fixes for 0.3.0, a model.

**How it showed.** 397 streams of one session with 500 long releases took a gateway past 1,100 MiB.

**Cause.** A stream kept the whole masking, decoded afresh.

**Fix.** It keeps only the masks, and streams with equal masks share them.

**Test.** `test_streams_share_their_masks_and_keep_nothing_else_of_a_masking` in `tests/gateway/test_many_choices.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
