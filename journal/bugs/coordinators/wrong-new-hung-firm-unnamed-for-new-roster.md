# After a change of roster, a hung firm goes unnamed for the new one

**Mended later:** see [slow-drafts.md](../../slow-drafts.md#paused).

**Found by.** The tester of the coordinators' fixes, a model. The code before those fixes did it too.

**How it shows.** A session of the old roster holds the room, the new roster's sessions await it, and a firm's model hangs. For 30 s the new ones show `running`, `/ready` gives 200 and a request gets 201. `enbanc status` says that new sessions do not wait.

**Cause.** Each roster's panel judges silence for itself. The new one has asked the firm nothing, so heartbeats vouch for it, until the old one gives up its room after `_HUNG_S`.

**Test.** `test_a_hung_firm_is_named_for_a_new_roster_whose_sessions_await_room` is expected to fail: the firm is named for the old roster, and none for the new.

**Tried.** In a coordinator's status, a firm that was silent for one roster counted as silent for every roster that had the same model there and no session being written. The test passed, and so did the other one in `test_vouching.py`.
It was not kept, because nobody could test it further before the release, and it never ran on real processes. It would have new sessions refused in more cases. By the code, it does not help if the two rosters' sessions are at different coordinators.
