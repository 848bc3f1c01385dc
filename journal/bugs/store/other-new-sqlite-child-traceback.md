# SQLite's child logged a traceback when its node was killed

**Found by** a model, in a killed node's log.

**How it showed.** A `ConnectionResetError` traceback. Nothing was lost.

**Cause.** A socket that is closed with a reply unread is reset, and the child expected only its end.

**Fix.** A reset counts as the node's hanging up.

**Test.** `tests/store/test_executor.py`, which failed without the fix.

**Cost.** None.
