# A request could wait twice as long for a stalled store

**Found by** a run of the record tester's script for OTHER-1, which once got no answer to its POST.

**How it showed.** The script's client gives up after 60 s. A gateway should answer after 30.

**Cause.** That run was not repeated, so this is the likely cause. SQLite's time limit and the gateway's patience are both 30 s, and uvloop's timers can fire a moment early: 53 of 200 did in a trial. The gateway then had patience left, and began another 30 s.

**Fix.** No attempt is made that would begin after the patience has ended.

**Test.** `test_a_write_that_stalls_for_all_the_patience_is_not_tried_again` in `tests/gateway/test_refusals_in_outages.py`, which failed without the fix.

**Cost.** None. An attempt that begins in time still runs to the store's own limit.

**Tried and dropped.** Nothing else was tried.
