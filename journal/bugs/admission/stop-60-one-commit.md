# STOP-60: a batch of one-token answers ran four at a time

**Found** by a model that tested the clients, on a slow cluster that had written one draft.

**Cause.** Sessions that end at their first commit have no speed, so nothing corrected the limit learnt from that draft.

**Fix.** The limit is forgotten once people have waited for 5 s while sessions end and none is under way.

**Test.** `test_one_slow_draft_sets_no_limit_for_sessions_that_end_at_their_first_commit`, which failed without the fix.

**Cost.** The gateway must then measure again, as a new one does.
