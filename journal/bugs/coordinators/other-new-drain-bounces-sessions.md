# SIGTERM to a firm's more generous server bounced sessions between it and its twin (open)

**Found by.** The core tester, a model.

**How it showed.** With caps of 128 and 32, the server took up to 26 s to exit. Now and then a session paused for an `omission` by the sound firm, and audits ended `refused`.

**Cause.** `rebalance` moved every session off the leaving server, and `refer` moved back those that the twin declined. A twin does not answer a root twice, so the next move there looked like an omission. Each bounce also counted as the drain's progress.

**Tried and undone.** A session that a lesser twin has declined leaves only for a server that discloses as much. With none it stays until the server exits, and the twin keeps its text read. Then the twin is asked afresh, as after any loss.

**Test.** `test_a_server_that_is_leaving_hands_no_session_to_a_twin_that_has_declined_it`; three of its four cases failed without the fix, on where the sessions were. Neither it nor the rerun before the fix showed the omission itself, which is occasional. In the tester's case the server took 5 s, 31 s and over 40 s to exit before, and 3 to 4 s after.

**Why it was undone.** Another tester, a model, showed that one such session made the server quit after 5 s, while the twin was still reading the others. They paused for up to 15 s, where none had before. A drain counts scoring as progress only once no session has its home there. Those three cases are expected failures.

**Not looked into.** By the code, `_leave_overdue` can bounce a session in the same way, where room is limited and the generous server is overdue but not yet hung.
