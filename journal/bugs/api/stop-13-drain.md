# STOP-13: a draining gateway cancelled its requests when the coordinator crashed

**Found by** the clients tester, a model.

**How it showed.** A compatible stream got an error 1.1 s into a drain of 120 s.

**Cause.** The drain ended as soon as no coordinator was heard.

**Fix.** It ends when no request is under way, or at `drain_s`.

**Test.** `test_a_drain_outlasts_the_coordinators_crash` in `tests/gateway/test_endurance.py`, which failed without the fix.

**Cost.** A gateway with a compatible request and no coordinator takes the whole `drain_s` to stop.

**Tried and dropped.** Nothing else was tried.
