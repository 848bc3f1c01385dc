# A session that one server omitted stayed at a hung twin

**Found by** the engine tester, a model, as a lead. It was then shown with real engines and scorers, and not on real processes.

**How it showed.** Of a firm's three servers, the first left some sessions' lists out and the second hung. Those sessions stood, although the third was sound.

**Cause.** `Homes.evict` moved them to the next server, and the one that had omitted them became their copy. It answered other sessions, so it was never overdue and never replaced.

**Fix.** A root that has been omitted once moves on from an overdue home too, which counts as that server's turn. That also covers a server that hangs only after the move.

**Test.** `test_a_session_that_its_home_omits_does_not_stay_at_a_hung_twin`. Without the fix it failed in the four cases in which the hung server is next.

**Cost.** If the only other server stalls for a second just then, the session rests for 5 s and names the firm.

**A second cause.** A tester, a model, turned rebalancing on in that test, and 2 of its 8 cases failed. Rebalancing moved the stuck session, as the shortest, back to a server that had had its turn, so the turns ran out before the sound one's.
It now leaves alone a session that has been omitted at that firm, and the test runs with it on.
