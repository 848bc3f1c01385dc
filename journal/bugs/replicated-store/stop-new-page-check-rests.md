# A freeze during the page check later kept every node from rejoining

**Found by** the second store tester, a model.

**How it showed.** A standby froze for 20 s inside one batch of its routine check, and later became primary. The former primary was still out after 75 s, and logged no reason.

**Cause.** The check rested 50 times as long as a batch had taken, here 1,000 s, and taking office did not wake it. Nobody copies or rewinds to a primary until it has been checked.

**Fix.** A rest lasts at most 5 s, and ends when the node takes office. A query of the pages that gets no answer in 30 s drops its connection, and the check begins again.
A node that waits for the primary's check says so. The tester's script now sees the node back in 13 s.

**Test.** Both tests of `tests/replica/test_inspection.py`, and `test_a_check_that_gets_no_answer_is_given_up`. All three failed without the fix.

**Cost.** Where a batch takes over 0.1 s, the check works for more than 2% of the time.

**Not done.** The waiting node has no deadline of its own, since it could then only copy pages that nobody has checked. The check of `pg_xact` has none either:
it may scan whole tables, and a deadline would keep a large, sound database from ever voting.
