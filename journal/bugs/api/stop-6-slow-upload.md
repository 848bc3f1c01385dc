# STOP-6: one slow Word file held up everybody's uploads

**Found by** the privacy tester, a model.

**How it showed.** Another user's one-line file took 20 s.

**Cause.** A gateway had one reader for all users.

**Fix.** It has two, and a user has one at a time. A run's look is also worked out once for each format.

**Test.** `tests/gateway/test_uploads.py`, which timed out without the fix.

**Cost.** Up to 200 MiB more while two files are read at once.

**Tried and dropped.** Nothing else was tried.
