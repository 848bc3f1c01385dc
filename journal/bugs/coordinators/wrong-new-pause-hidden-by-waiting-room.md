# A hung firm went unnamed while another coordinator's session awaited room

**Found by.** The core tester, a model.

**How it showed.** A firm's model hung. For 33 s a session that stood showed `running`, `/ready` gave 200 and a new request got 201.

**Cause.** Gateways took any coordinator with sessions for a witness that the firms answer. One whose sessions all wait asks them nothing.

**Fix.** A coordinator reports a roster's sessions only if one of them has had a token in its present turn, or a firm is silent. So a session that has just been admitted does not vouch either. The message has the same fields, and the count of paused sessions is as it was.

**Test.** `test_only_a_session_that_is_being_written_vouches_for_the_firms` failed without the fix. In the tester's case the firm is now named at the first read, at 4 s.

**Cost.** While one fit coordinator waits for a firm, new sessions are refused until another writes a token, and not just until it has a session.

**Left.** `enbanc status` still says "though others do" of the coordinator that asks the firm nothing.
