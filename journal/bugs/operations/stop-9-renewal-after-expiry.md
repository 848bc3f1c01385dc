# STOP-9: an expired coordinator ignored its renewal

**Found by** the operator tester, a model.

**How it showed.** Sessions stayed paused until a restart.

**Cause.** A coordinator looked at its folder only for a connection, and none can be made with an expired certificate.

**Fix.** It also looks each time that it reviews revocations, before it asks the store.

**Test.** `test_a_coordinator_takes_up_a_renewal_with_no_handshake` in `tests/wire/test_authority.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
