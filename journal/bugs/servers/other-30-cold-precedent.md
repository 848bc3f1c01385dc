# OTHER-30: parking left a precedent unread for good

**Found** by a model that published a precedent while contracts were parked.

**Cause.** A text that did not fit left the queue, and only a withdrawal put it back.

**Fix.** Each tick queues the cold texts that fit, and wakes an idle server that can read one.

**Test.** `test_a_precedent_that_parked_sessions_left_no_room_for_is_read_once_they_have_gone`. In the case 45,960 tokens were cached.

**Cost.** One lookup a tick for each cold precedent.
