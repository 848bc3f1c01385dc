# OTHER-55: bulk prompts that had awaited room were all read at once

**Found by** a model that attacked the fix for STOP-74, which caused it. It was never released.

**How it showed.** Sixteen `flex` prompts awaited the room of a lawyer's contract. When that ended, six lawyers fell from 12 tokens/s to under 1 for 5 s.

**Cause.** Such prompts are not billed to bulk work's share, so the gate started all sixteen. The coordinator opened them together when room came.

**Fix.** Beside lawyers, bulk work joins a session that awaits room only if it is at most half as long, so together they come to at most twice the first.

**Test.** `test_beside_a_lawyer_only_far_shorter_bulk_prompts_join_one_that_awaits_room`.

The tester's script passes since [OTHER-57](other-57-unsure-speed.md) was fixed too.

**What failed.** Letting any shorter one join: lengths that differed by a few tokens still let four in.

**Cost.** A bulk prompt that would fit waits, if it is over half as long as one that does not.

## Those that began before the first lawyer came

That rule held only at the door. On real processes, 16 `flex` prompts awaited the room of a `flex` contract, and six lawyers then came. When the contract ended, the lawyers fell from 11.9 tokens/s to 0.8 for 5 s.

**Fix.** Beside lawyers, the gate keeps the longest that awaits room and those that halve in length from it, and sends the rest back to the queue. The longest always stays, so a bulk contract keeps its claim on the room.
In one run since, the lawyers' worst 5 s had 8.8 tokens/s, and all 16 ended once they had left.

**Test.** `test_bulk_prompts_that_awaited_room_before_a_lawyer_came_are_thinned_likewise` failed without it.

**Cost.** Beside lawyers, a third bulk contract of about the same length waits in the queue, and takes no turns with the other two.
