# A worker that got SIGTERM under load sometimes never exited

**Found by** the core tester, a model.

**How it showed.** After 9 to 15 restarts under load, a firm's only server closed its links and stayed alive. Nothing started it again, so every session paused.

**Cause.** In Python 3.11, `asyncio.wait_for` returns the result and drops the cancellation if both come at once. The loop of passes lived on, and its task group waited for it.

**Fix.** All seven uses in the source, and six in the tests, are now `asyncio.timeout`, and Ruff bans the function.
No `except` or `suppress` in the source drops a cancellation of its own task. Of the installed libraries, asyncpg brings a corrected copy, and the source calls none of the three that use the faulty one (psycopg, fsspec, dnspython).

**Test.** `test_a_request_that_comes_just_before_the_stop_does_not_undo_it` cancels at each turn of the loop after a request. It fails without the fix.

**Cost.** None.
