# Thousands of sessions with `k` 1 could outgrow a mirror

**Found by.** Suspected by a tester, a model. It was not shown on real processes.

**How it showed.** The planner allowed 2,500 such sessions 2,000,000 nodes in all. A worker refuses more than 2,097,152, and the table grows by a quarter at a time.

**Cause.** The quota counted entries, and a node with `k` 1 asks for one.

**Fix.** A node counts for at least eight.

**Test.** `test_thousands_of_sessions_with_the_shortest_lists_cannot_outgrow_a_mirror`, which failed without the fix.

**Cost.** Smaller trees for over 244 sessions with a `k` under 8.
