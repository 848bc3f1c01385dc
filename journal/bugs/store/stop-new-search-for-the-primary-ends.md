# The search for a primary could end silently

**Found by** the review tester, a model, by reading.

**How it showed.** A new tester of the operator's tools, also a model, then showed it: after a malformed line in `.pgpass` for 8 s, the store was never found again.

**Cause.** The search caught only known errors, and its task stayed registered once it had died. The pool also never forgot a refusal, and raised it in every later outage.

**Fix.** Any error is one more reason to try again, and each search starts with no refusal.

**Test.** `test_the_search_for_a_primary_outlasts_any_error` in `tests/store/test_standbys.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
