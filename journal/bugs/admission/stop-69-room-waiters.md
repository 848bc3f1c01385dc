# STOP-69: sessions that awaited room held the gate's places

**Found** by a model that tested the cluster. On slow models, five short drafts that fitted stayed queued for 52 s while one session wrote.

**Cause.** Sessions that awaited room counted as taking the firms' time, and each new place went to another that did not fit.

**Fix.** They count neither for places nor in the measured speed. While 16 await room, a session that is no shorter stays in the store, which bounds a coordinator's memory.

**Test.** `test_sessions_that_await_room_hold_no_place_and_only_shorter_ones_join_many`. In the tester's case all five drafts had tokens within 6 s.

**Cost.** When much room comes free at once, those that awaited it start together, even beyond the gate's limit.
