# Two leads at the coordinator that were no bugs, and a lax test

**Found by** models, from reading the code.

**"A server's count of omissions never resets, so a sound one ends up out of use."** The count belongs to a session's place at a firm, not to a server. It starts again at each new root and each time that the session is placed, and it takes no server out of use. `test_omissions_count_only_at_one_root` shows the first. Its one lasting effect is that such a session is not chosen to even out load.

**"Heartbeats wait behind slow statements in a shrunken pool."** They have a pool of their own, with at most two statements under way, and no pool shrinks below two. Only a server with no connection left can make a heartbeat share one, with the round's own short statements.

**The test.** `test_a_coordinator_can_beat_however_many_gateways_want_connections` makes its own pools and sets `yielding` itself, so it would pass if a real gateway did not yield. `test_real_nodes_leave_the_last_tenth_to_a_coordinator_and_its_heartbeat` runs a real gateway and a real coordinator on a database that is nine tenths full. The gateway must stay out, and the coordinator must start, and beat while its other statements wait for a lock. The older test stays, for the three kinds of limit.
