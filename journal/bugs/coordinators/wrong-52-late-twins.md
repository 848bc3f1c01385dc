# WRONG-52: the slower twin's answers were never compared

**Found** by a model that tested the engine. The quicker of two servers went wrong on texts longer than the probes. Both scored everything, yet 120 of 120 drafts were wrong, with no dispute.

**Cause.** Once a token was decided, its node was gone, and a later list for it was dropped as stale.

**Fix.** The engine keeps a digest of each firm's list for its latest 16,384 decided positions, for up to a minute. A late list is matched by node and by the serial of the work that it answers, and a difference is a dispute. In the case the dispute came after 30 tokens, in four drafts, which were wrong.

**Test.** `test_a_quick_server_that_goes_wrong_is_found_by_its_slow_twin`.

**Tried.** Comparing only lists of equal length missed a fault for seven tokens running, since wrong lists mostly have another length. Each entry now also sets one of 64 bits, and the longer list must have the shorter's.

**Cost.** 6 MB for each roster of 24 firms, and one more kernel call for each answer. Making a token wait for both twins would stop even the first wrong ones in a compared session, but one stalled server would then pause it.
