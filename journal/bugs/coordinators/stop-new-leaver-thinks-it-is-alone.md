# A leaving server takes itself for alone while its twin is in a long pass

**Still open.**

**Found by.** The tester of the coordinators' fixes, a model. The code before those fixes did it too.

**How it shows.** In a rolling restart, with passes of over about 1 s, the server exits 1.4 s after SIGTERM. Its sessions then pause for 4 to 21 s while the twin reads them.

**Cause.** The twin counts as overdue, and `costs` prefers a leaving server to an overdue one, so `rebalance` moves no session. `Drain` sees no home go in 1 s, and concludes that the firm has no other server.

**Test.** `test_a_server_that_is_leaving_waits_for_a_twin_that_is_in_a_long_pass`. With a pass of 3 s it is expected to fail: the drain ends with all 20 sessions still there. With one of 0.5 s it passes.

**Tried.** `rebalance` moved sessions off a leaving server whenever the firm had a server that was not leaving, overdue or not. The test passed, and nothing changed in the quick tests of `test_homes.py` and `test_hangs.py`.
It was not kept, because nobody could test it further before the release, and it never ran on real processes. By the code, it also hands sessions to a twin that has hung, and where room is limited `_leave_overdue` could move them back.
