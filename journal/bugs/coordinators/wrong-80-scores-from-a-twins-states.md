# WRONG-80: scores made from a convicted server's states outlived the dispute

**Found** by a model that stalled a second firm while two of three linked servers came into dispute. The third had already answered from the faulty one's states. Its lists waited at the coordinator, and after the hearing they decided wrong tokens, in 3 of 5 runs.

**Cause.** A coordinator discarded only the lists and unsaved tokens of the two parties, and nothing at a failed probe.

**Fix.** One rule replaces the separate paths of WRONG-70, 73 and 76. A dispute or a failed probe is a *doubt*, and **a doubt voids all that the firm's servers computed before they heard of it.** Servers and coordinators pass on each doubt that is new to them. A coordinator tells the firm's servers, discards all unsaved tokens of the firm's rosters, and opens their sessions afresh. The new work follows the doubt on the same connection, and answers to the old work are stale. They are no longer compared with decided tokens either, since that could set two sound servers against each other. [WRONG-81](../servers/wrong-81-states-passed-on.md) has the twins' half.

**Test.** `test_no_score_from_before_a_twins_doubt_decides_a_token`.

**Cost.** At each doubt every running session of that firm's rosters pauses, and other firms may read its text again too. That holds even if the firm's servers are not linked: a coordinator learns too late whether one has taken states. Each doubt is remembered, in about 12 bytes a message, for as long as any of the firm's servers or any coordinator runs.

**Limits.** Tokens that a coordinator saves before the word reaches it stay. A server of 0.4 heeds only a dispute that it is present for.
