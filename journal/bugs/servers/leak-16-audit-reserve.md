# An audit got a fresh reserve

**Found by.** The leads tester, a model, with a scripted coordinator.

**How it showed.** A worker with a cap of 128 disclosed 160 tokens for one session and position.

**Cause.** The reserve was kept by a digest of all the terms, and an audit has its own handle, room and flag.

**Fix.** It is kept by the seed, the settings and the text, which an audit has in common with its session.

**Test.** `test_an_audit_shares_the_reserve_of_the_session_that_it_replays`, which got 192 tokens without the fix.

**Cost.** Two sessions with the same seed, settings and text share a reserve. They name the same tokens, unless their rosters differ.
