# A session failed although a twin with a lower cap could have written it

**Found by** a core tester, a model.

**How it showed.** A firm had caps of 128 and 64. The first server's model failed on long texts, and those sessions ended as `failed`. The second, alone, finished them.

**Cause.** Only the servers with the firm's highest cap were tried, since only their answers to a follow-up are final.

**Fix.** The session goes to the most generous server that has not failed at that position, and the list that the firm has given for the latest question then counts as final.
A plain session is first reopened with proofs, which no cap refuses. A lesser twin's own failure is now recorded, so the session still ends once all have failed.

**Test.** `test_a_twin_with_a_lower_cap_is_tried_before_a_session_fails`. Its six cases in which only the generous server fails all failed without the fix.

**Cost.** A session that every connected server fails on now also waits for an absent server with a lower cap. One whose token the lower cap cannot prove fails for the cap.

**A bug that this caused.** Another tester, a model, had caps of 128, 128 and 3. The first server failed and the second was away, and sessions failed for the third's cap: the failed server still counted as the firm's best at hand.
Now a session rests if any server that has not failed there discloses more than the one that gave the list. `test_a_server_that_has_failed_does_not_stand_for_a_sound_one_that_is_away` failed without that.
