# Servers that hung held sessions, or went unnoticed

A hung server heartbeats and answers nothing. The first row was in this journal, and a second core tester, a model, showed the others on real processes.
Each test failed without its fix, and each of the tester's scripts now passes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A session that a firm's only server never scored stayed `running`, if it had no token | Only sessions under way counted as stalled. With twins, [it already moved](../../lost-servers.md#a-home-that-neglects-a-session) | After 30 s it names the firms that it awaits | `test_so_does_one_that_has_long_had_no_first_token` |
| A hung server stopped everybody, though its twin with a lower cap was sound | It still outranked the twin, whose answers were therefore never final | After 3 s overdue it outranks nobody, and the twin is asked afresh | `test_a_twin_with_a_lower_cap_answers_for_a_generous_server_that_hangs` |
| A firm with four hung servers was never silent | A server whose copy had moved on owed nothing, so its heartbeats vouched for the firm | An overdue server is left a question, and stays in debt until it answers | `test_a_hung_server_is_in_debt_although_its_sessions_have_gone_elsewhere` |
| Under `open_tokens`, a session stayed at a hung home | It was given a copy just before the search for sessions with none, and the copy was trimmed just after | Copies are trimmed first | `test_a_session_leaves_a_hung_home_when_its_copy_outgrows_the_twins_room` |
| An idle coordinator accepted sessions for a hung firm | It had asked the firm nothing | Gateways go by the busy coordinators | `test_an_idle_coordinator_gets_no_session_for_a_firm_that_the_busy_ones_wait_for` |

**Cost.** A server that stalls for 4 s makes twins with lower caps take a snapshot. A session that needs the hung server's cap rests and names the firm,
so `test_a_low_cap_fails_no_session_while_a_generous_twin_is_connected` now expects that rest, where it expected a silent wait.

**Not reproduced.** Five sessions stood through a coordinator's network faults in an outside check whose logs were not kept.
[The likely causes](../../ownership.md#faults-of-a-coordinators-network) both end in a text being read again, which [copies](stop-5-copies.md) now spare.
The faults were repeated at `7958a06`, in network namespaces on one machine whose load average was 130 to 155. There were three firms with four, three and one servers, three coordinators, two gateways, the replicated store and 120 lanes.
For 12 s, twice each, a coordinator lost a fifth of its packets, could not send to the firms, or could not hear them. Its sessions moved every time, and the longest pause of a stream was 2.6 s.
The [last two outside runs](../../outside-check.md#the-other-faults), with 24 firms, had no session stand in those faults either.
