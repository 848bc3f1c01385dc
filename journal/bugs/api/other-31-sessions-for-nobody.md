# OTHER-31: requests were doubled, and sessions ran for nobody

**Found.** A tester (a model) resent a waiter to a restarted gateway, and got a second session. The rest was known from reading and from an expected failure.

**Cause.** A gateway not yet seen to be dead counted as alive. Only waiters had a row that tied them to a connection, and it was a write of its own.

**Fix.** A request waits until the holder of an identical one has beaten or is dead. Every OpenAI request that needs its connection saves its row with its sessions, so any gateway cancels a dead one's. Only waiters can be taken over, so that the others can finish without the store.

**Part is open.** A queued stream still breaks with its gateway, and stock clients do not resend it. Withholding its headers would let them, but proxies would then time it out.
Interim replies (`102 Processing`) were tried on a mock server. OpenAI's Python client then waited and sent again, directly and through nginx 1.22. But Python's `http.client` took 102 for the final status, so programs that work today would fail whenever they queued. The promised comment lines need a body, and a stock client resends no stream that has one.

**Tests.** `test_a_plain_resend_to_a_new_gateway_keeps_its_place`, `test_an_abandoned_session_is_cancelled_though_its_gateway_stops`.

**Cost.** One read before each OpenAI request and one write after it. One whose twin waits at another gateway is delayed by a beat or two. A killed gateway's sessions no longer run on past a minute.
