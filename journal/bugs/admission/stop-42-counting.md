# STOP-42: held-back and paused sessions were in some sums and not in others

**Found** by a model that tested the queue. A lawyer waited behind her own bulk work, a coordinator loaded 281 contracts, held-back and paused sessions kept every place, and the queue's bounds lapsed while a firm was away.

**Cause.** The gate had three counts: running, resting and owned. A coordinator had one queue and one debt for all of a user's work.

**Fix.** An owned session on a served roster runs, and can be sent back if it is bulk work. Every other one waits, and counts for the queue's bounds. Once 16 of a user's sessions are held back, her others stay in the store. At a coordinator, bulk work has an account of its own.

I did not count held-back prompts in the shared backlog, since one user's debt would then shut the gate for everybody.
While no roster at all is served, owned sessions keep their places. Without that, a new gateway that had yet to hear from a coordinator exceeded `max_sessions`.

**Tests.** `tests/gateway/queue/test_counting.py`, `test_bulk_work_that_outwaits_a_firm_is_bounded` and `test_her_draft_starts_while_her_bulk_work_is_held_back`. All five cases pass: the coordinator held 20 contracts, and her draft waited 0.2 s.

**Cost.** When a removed firm returns, `max_sessions` is exceeded until sessions end. A user with bulk work has two shares, of which the gate holds one to 3% beside lawyers.
