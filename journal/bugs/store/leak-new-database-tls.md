# Your own PostgreSQL was reached without a check of who answered

**Found by** the model that listed the promises: the manual said that the network sees no content, and also that this hop need not use TLS.

**How it showed.** With no `sslmode`, a node accepted any certificate, and sent prompts in plain text to a server that had no TLS.

**Cause.** It followed libpq's default, `prefer`.

**Fix.** For each host but loopback and Unix sockets, the default is `verify-full` (`store/postgres/libpq.py`). A mode in the address, the service file or `PGSSLMODE` is obeyed. A server with no TLS, a certificate that fails and a missing certificate file are refusals that say what to change. Two of them used to look like an outage.

**Test.** `test_a_server_that_may_be_elsewhere_must_prove_who_it_is` in `tests/store/test_ordinary.py`, which failed without the fix.

**Cost.** An installation that relied on the default does not start until its address names the authority or a mode.

**Tried and dropped.** Considered and not built: resolving a name to see whether it is loopback, which would let whoever answers for the name turn the check off.
