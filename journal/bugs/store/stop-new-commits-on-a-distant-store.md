# Commits slowed, and then stopped, on a distant store

**Found by** a tester of the engine's fixes, a model. The stop showed when its script was run with longer delays.

**Cause.** Since `bug-wrong-new-dispute-unheard.md`, a commit waits for a fresh reading of the disputes. On a slow store, reads share a connection and run in turn, so that reading took seven round trips or more. The same loop also saved new servers' caps one by one.

**Fix.** The reading has a connection to itself (`Database.read_urgently`), and takes two round trips: the query and its barrier. Caps are saved by another job. How fresh a reading must be has not changed.

**Measured.** The median gap between one session's commits, in seconds, over 16 s. One coordinator and three firms used a PostgreSQL behind a delaying proxy, on a busy machine. The first column is the tester's.

| Round trip, ms | With no wait for a reading | Before this fix | Now |
| --- | --- | --- | --- |
| 100 | 0.11 | 0.11 | 0.11 |
| 200 | 0.21 | 1.5 | 0.21 |
| 300 | 0.31 | 2.2 | 0.31 |
| 600 | 0.61 | 4.3 | 1.2 |
| 1000 | not run | one commit | 4.0 |
| 1500 | not run | no commit | 6.0 |
| 2500 | not run | no commit | 10 |

**Test.** `test_disputes_are_read_while_other_reads_fill_a_slow_store` and `test_no_reading_of_the_disputes_waits_for_caps_to_be_saved`. Each failed with its half of the fix undone.

**Cost.** On a slow store the reading takes one of the coordinator's three places for writers. A store that cannot answer two statements in 15 s still gets no commit.

**Also seen, and not traced.** In four of nine runs with this fix, the client's stream ended after the delay was raised, while the coordinator carried on. The three logs that were kept show the gateway sending clients elsewhere, as it does when the store has not answered it for a second while commits go on. The script's client does not reconnect. Four runs on the code from before the wait for a reading did not show it. Since then a connection that was idle for 10 s is dialled anew, which takes many round trips and may be the cause.
