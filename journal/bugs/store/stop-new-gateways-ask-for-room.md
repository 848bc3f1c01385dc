# Gateways that asked for room kept a coordinator out of a crowded PostgreSQL

**Found by.** a CI run, in `test_a_coordinator_can_beat_however_many_gateways_want_connections`.

**How it showed.** A coordinator got "too many connections" for 3 s, although the gateways held only their nine tenths.

**Cause.** A gateway learnt of room by dialling and asking, which takes one of the coordinators' places for a few round trips. Every busy pool did so each second, and one that the server refused outright tried five times a second. On a slow machine the places were never free.

**Fix.** A pool asks on a connection that it has, and puts off its next dial while the answer is no. Only a coordinator retries quickly at a full server.

**Test.** That test is unchanged. Its steps were timed 40 times each, on one core with two busy loops. The heartbeat took up to 3.7 s before (median 1.3), up to 5.9 s with only the first half of the fix (median 0.4), and up to 1.2 s with both (median 0.4). `test_only_a_coordinator_hurries_back_to_a_full_server` failed without the second half. A reviewer, a model, then showed that the first half did nothing at exactly the limit, where pools settle, since it did not count the connection that a dial would add. With that mended, 80 tries took up to 0.8 s (median 0.3). `test_a_pool_at_exactly_its_share_puts_off_its_next_dial` failed without it.

**Cost.** One small query a second from each pool while the server is crowded. A pool may notice new room a second later.

**Tried and failed.** Nothing.

**Searches took the places too.** At a load of about 150 that test failed again: the server was full for all of the coordinator's 3 s. By the code, a borrower that only queued for a shared connection counted as slow after 0.4 s, and so started a search for a newer primary, which dials. That wait no longer counts. `test_waiting_for_a_shared_connection_starts_no_search` failed without the change. Eight runs of the first test on two cores did not repeat its failure, so it is not shown that this was the only cause.

**Not ended.** At a load of about 110 it failed once more, in another way: the coordinator had found the primary, and no attempt was refused, but its write had not returned in 3 s. That was not traced. The sweep for abandoned connections had lengthened every dial, and now runs at most every 15 s. The test's limit is unchanged.
