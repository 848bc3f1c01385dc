# `enbanc status --trust` printed the state from before the trust

**Found by** a tester, a model, from reading.

**How it showed.** On real nodes it settled the dispute, then called the server refused, advised the same command, and exited with 1.

**Cause.** It read the report at once. Coordinators learn of the trust from the store a moment later.

**Fix.** While the report has a problem, the command reads it again: for up to 10 s, and up to 2 s once the server serves.

**Test.** `test_trusting_a_server_prints_the_state_that_follows` in `tests/coordinator/test_disputes.py`, which failed without the fix.

**Cost.** It takes 10 s if the server is down. A coordinator that is slower than that is still shown as it was.

**Tried and dropped.** Nothing else was tried.
