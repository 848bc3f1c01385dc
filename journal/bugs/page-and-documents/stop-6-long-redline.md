# STOP-6: abandoned redlines stopped everybody's masking and exports

**Found by** the privacy tester, a model.

**How it showed.** One redline of a long, repetitive revision took 97 s. After 40 abandoned requests for it, another lawyer got no answer in 30 s.

**Cause.** `difflib` is cubic there, and had no bound. A user's one-thread lock was taken inside a pool thread, so each waiting job held a thread, and could not be cancelled.

**Fix.** The matcher counts its steps before each search. Past ten million, what is left counts as replaced, which is still a true redline. Counting steps rather than time gives the page and the export the same one. A user's jobs wait on the event loop, and go with their requests.

**Tests.** `test_a_redline_takes_bounded_work_and_still_holds_both_texts` in tests/gateway/page/test_drafts.py, and `test_a_users_waiting_jobs_hold_no_thread_and_go_with_their_requests` in tests/gateway/test_shares.py. The tests of these faults were seen to fail without the fix.

**Cost.** Such a text gets a coarser redline. Each of a user's jobs in a thread takes a task on the loop.
