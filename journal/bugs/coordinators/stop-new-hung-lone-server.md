# An old roster with a hung firm took its room back again and again

**Found by** the engine tester, a model.

**How it showed.** A firm's only server hung with a long session open, and the operator removed the firm. Each long session of the new roster then waited 27 to 30 s, not only the first.
The old session showed `running` at times.

**Cause.** Only an overdue server kept its debt once its sessions had left, and a firm's only server is never overdue. So when the old session gave way,
the hung server owed nothing, its heartbeats vouched for the firm, and the session took its turn again.

**Fix.** A lone server that has owed an answer for 1 s stays in debt until it answers. It is left a question, so that it has something to answer when it wakes.

**Test.** `test_a_firms_only_server_is_in_debt_from_when_it_hangs_until_it_answers`, which failed without the fix. In the tester's script the first session took 27.3 s, and the next four 0.3 s or less.

**Cost.** A firm whose lone server is in a long pass counts as silent until that pass ends, even if the session was cancelled. The first wait of up to 30 s stays, since such a firm may only be slow.

**Tried and dropped.** Nothing else was tried.
