# OTHER-2: a drain did not wait for a request that was still starting

**Found by** the clients and record testers, both models.

**How it showed.** The request got 503 or only an error frame, and left a cancelled session.

**Cause.** The drain counted readers of sessions, not requests.

**Fix.** It counts requests.

**Test.** `test_a_drain_waits_for_a_request_that_is_still_starting` in `tests/gateway/test_endurance.py`, which failed without the fix.

**Cost.** An audit or an upload now also holds a drain, up to `drain_s`.

**Tried and dropped.** Nothing else was tried.
