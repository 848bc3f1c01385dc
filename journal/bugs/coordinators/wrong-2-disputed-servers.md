# A server that had contradicted its twin was still blended

**Found by.** The models tester, a model.

**How it showed.** One of a firm's two servers scored wrongly. Each session was halted for a contradiction, rested for 5 s, and then took its tokens from whichever server answered first.

**Cause.** A contradiction was a fact about one session. Nothing was remembered of the servers, and their lists for other sessions stayed in the table.

**Fix.** The engine reports the two servers. The coordinator unseats both at once, reopens every session that holds a list of theirs, and writes a document for each to the store (`store/standing.py`).
Every coordinator reads those four times a second, and seats nobody before its first reading. The status gives the reason and the command, `enbanc status --trust FIRM/N`. A server that contradicts itself is treated alike.

Three other ways to settle a dispute were rejected without being built. A restart does not cure a machine that computes differently. Agreement on a second try acquits a fault that comes and goes.
Letting both score everything until they disagree again needs twice the room, and still ends at the operator.

**Test.** `tests/coordinator/test_disputes.py` gives a real worker a fault that its probes do not show, and restarts it and both coordinators. It fails if a coordinator ignores the engine's disputes. It also fails if restarted coordinators do not read them from the store, since it forbids finding the dispute anew.
`test_no_list_of_a_distrusted_server_decides_a_token_of_any_session` covers the lists already filed, and gets a wrong token if they are not discarded. The tester's script passes, but so it would with WRONG-1 mended.

**Cost.** A firm with one or two servers stops the consortium until the operator acts, even after a passing fault. With three, [so can one fault](../servers/stop-new-dispute-unseats-all.md).
Other coordinators hear of a dispute up to a quarter of a second later, [even in an outage](wrong-new-dispute-in-an-outage.md).
