# An heir held back a session that was under way

The small outside check failed its new rule, that no lawyer goes back to the queue, at 37f8539d. After a coordinator was killed, a session with 16 tokens stood for 8.5 s and was told that it was queued.
A coordinator lists a session with tokens as waiting only if it holds it back for its user's debt. The heir admitted inherited sessions as new ones, so one user's several could put her over her share at once.

An inherited session now goes first, and starts whatever she owes. It is still charged, so her new sessions wait as before. `test_a_session_from_a_lost_coordinator_goes_on_while_its_users_new_ones_wait` fails without that.

[The full run](../../outside-check.md#the-full-run) had failed the same rule for another reason: a gateway's list of waiters went stale while the store was away.
A stream that has tokens now believes that list only of bulk work, and a coordinator's only if the session is held back.
