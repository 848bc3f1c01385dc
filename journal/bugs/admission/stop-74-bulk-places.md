# STOP-74: bulk work that awaited room held all of bulk work's places

**Found by** a model that attacked the fix for STOP-69 on a real cluster.

**How it showed.** Beside one lawyer, a clerk's long bulk prompts did not fit. Another user's three-word bulk lines then wrote nothing in 46 s. Without the clerk they took 6 s.

**Cause.** The gate counted sessions that await room against bulk work's places, though no longer against ordinary ones. It also billed bulk work's share of the reading for their prompts, which nobody was reading.

**Fix.** They hold no place in either band. A prompt that turns out to await room is taken off the bill until it has room.

**Tests.** `test_bulk_work_that_awaits_room_holds_no_place_beside_a_lawyer` and `test_a_bulk_prompt_that_awaits_room_is_not_billed_for_reading`.
The tester's script was not kept. In one written from its description, one lane of such lines ended 1 in 40 s before the fix and 5 after it, which is its full speed.

**Cost.** It caused [OTHER-55](other-55-bulk-burst.md).
