# STOP-8: network cuts used up your own PostgreSQL's connections

**Found by** the store tester, a model.

**How it showed.** Each cut of 10 s left about 22 dead back ends, and the server was full after three or four.

**Cause.** Only the client's end of a connection had keep-alives.

**Fix.** Each connection asks the server to give it up after 10 s of silence.

**Test.** `test_the_server_gives_up_a_silent_connection_within_seconds`, which reads the socket's values and failed without the fix. The tester's script makes real cuts.

**Cost.** A proxy that answers keep-alives for a dead client still holds its connections, so the manual asks for direct ones.

**Tried and dropped.** `idle_session_timeout` would cover a proxy, but would also end healthy pooled connections, and a write that cannot be repeated would then get 504. It was [added later](stop-new-relay-holds-connections.md), with a pool that discards such connections first.
