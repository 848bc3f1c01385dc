# A change of roster doubled a server's budget

**Found by** the core tester, a model.

**How it showed.** After one weight was changed while the servers were full, the new roster's sessions opened at once, and 4 of 8 failed on a back end with a fixed pool.

**Cause.** Each roster has its own engine, and each engine was given the coordinator's whole share.

**Fix.** Room is [leased](../servers/stop-4-big-sessions-not-alone.md) to each lane, from one pool for each loaded model, whatever its fingerprint or bans. A new lane starts nothing before its first lease. Sharing brings a new risk: an old roster whose firm has gone would hold its room for ever, against the roster that was made to replace it. So a lane says when it is stuck, and then keeps only the room that no other wants.

**Test.** `test_a_new_roster_waits_for_the_room_that_the_old_one_holds`, `test_a_roster_that_lacks_a_firm_keeps_nobody_waiting` and `test_fingerprints_and_bans_share_one_budget`. Each failed with the fix switched off. The tester's script now peaks at 5,689 of 6,000, and 8 of 8 finish.

**Cost.** While two rosters are in use, each has a smaller even share, and so fewer copies.

**Tried and dropped.** Nothing else was tried.
