# A repeated release undid a Hide that came between its attempts

**Found by** the model that mended LEAK-7, from reading.

**How it showed.** A request that released a term got 504 and was never saved. She hid the term again. The client's repeat then sent it to the firms, and the matter released it.

**Cause.** A release takes back the Hides that came before its request, and the repeat counted as a new request.

**Fix.** A gateway remembers when a request with a release and an idempotency key first came, until it succeeds or is refused for good (`Attempts` in `gateway/idempotency.py`). A repeat takes that time.

**Test.** `test_a_repeated_release_does_not_undo_a_hide_that_came_between` in `tests/gateway/test_refusals_in_outages.py`, which failed without the fix.

**Cost.** A gateway keeps up to 20,000 such times in memory.

**Left open.** The fix fails if the repeat goes to another gateway, or to one that has restarted: that case of the test is an expected failure. The store was away, so nothing else heard of the first attempt. Only the client could say when it was, which would take a new field that today's programs do not send.
