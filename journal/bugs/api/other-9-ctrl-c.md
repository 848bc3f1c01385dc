# OTHER-9: Ctrl-C in `generate` left the session writing

**Found by** the clients tester, a model.

**How it showed.** With the first gateway down the cancellation failed. Before the start's answer, nothing was cancelled or named.

**Cause.** The cancellation tried only the first address, and the start was outside the handler.

**Fix.** The cancellation tries every gateway for 10 s. An interrupted start is not retried, and its answer is awaited for 10 s and cancelled. Without an answer the command says that a session may be running. Output that cannot be written cancels too.

**Test.** The two `test_ctrl_c_*` that end `tests/client/test_commands.py`, which failed without the fix.

**Cost.** Ctrl-C can take 10 s. A second one ends the command at once.

**Tried and dropped.** Repeating the start with its idempotency key would find the session, but could also send a prompt after she had stopped it.
