# A valid plain `k` got 400 while a server restarted

**Found by** a core tester, a model.

**How it showed.** A firm had caps of 128 and 32. While the first server restarted, a request under `renormalize` with `k` 64 was told that `k` can be at most 32.

**Cause.** A gateway counted only the servers that were connected.

**Fix.** It also counts the stored cap of each server that holds the roster's model. The session is accepted, and goes on within the twin's cap or waits for the server, as an open one does.

**Test.** `tests/gateway/test_caps.py`, which failed without the fix.

**Cost.** One more small read of the store in each of a gateway's polls.
