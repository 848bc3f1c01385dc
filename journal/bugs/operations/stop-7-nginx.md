# STOP-7: behind the shipped nginx file, faults of one gateway reached everybody

**Found by** the clients and leads testers, both models.

**How it showed.** A rolling restart or two malformed uploads gave everybody 502 for 10 s. A frozen or cut-off gateway kept half of the requests.

**Cause.** nginx judged gateways by users' requests: any failure barred one for 10 s, and neither a 503 nor silence counted.

**Fix.** Each request draws a gateway, whose `/health` nginx asks first. If that fails, the request goes to the other. Only a failed check bars a gateway, and a barred one still stands in for one that refuses the connection.

**Test.** `test_nginx_serves_everybody_while_one_gateway_is_sound` in `tests/gateway/test_deployed.py`. All four cases failed with the old file.

**Cost.** One more short request for each request. While a gateway is frozen, a request now and then waits 2 s. nginx needs its `auth_request` module, which Debian's has.

**Tried and dropped.** `proxy_next_upstream http_503` on the requests themselves cannot retry a POST safely, and cannot see a frozen gateway behind a read time-out of an hour.
The first fix told which gateway had answered by its address. A tester of it, a model, showed that with host names every request then went to the first. The test now uses a host name.
