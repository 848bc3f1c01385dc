# WRONG-56: two machines served under one number

**Found** by a model that tested a firm's servers. Two machines with one `server` number were each seated by another coordinator, and provenance named one server for both.

**Cause.** A coordinator compared a new server only with its own links.

**Fix.** The store names the one process that holds each number, and only that is seated. A new process takes the number once no living coordinator's heartbeat lists the holder. After 3 s of waiting it is refused. If the holder was only cut off, each coordinator unseats it at its next reading of the store, which commits wait for.

**Tests.** `tests/coordinator/test_server_numbers.py`, and `test_two_machines_with_one_number_are_not_seated_by_a_coordinator_each` on real processes. With the check of the holder taken out, that one fails because the copy is seated.

**Cost.** A new process needs one write to the store before it is seated. Each reading of the disputes has one more row a server, and each heartbeat 9 more bytes a server.

**Rejected.** If the newest process always won, a stray copy would unseat a working server whenever a coordinator restarted.

**Limit.** A server of 0.3 does not name its process, so only each coordinator's own links are compared.
