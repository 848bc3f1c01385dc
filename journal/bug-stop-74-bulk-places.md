# STOP-74: bulk work that awaits room holds all of bulk work's places

**Found by** a model that attacked the fix for STOP-69 on a real cluster.

**How it showed.** Beside one lawyer, a clerk's long bulk prompts did not fit. Another user's three-word bulk lines then wrote nothing in 46 s. Without the clerk they took 6 s.

**Cause,** from reading. The gate counts sessions that await room against bulk work's places, though no longer against ordinary ones.

**Open:** no fix has been tried.

**Test.** `test_bulk_work_that_awaits_room_holds_no_place_beside_a_lawyer` is expected to fail.
