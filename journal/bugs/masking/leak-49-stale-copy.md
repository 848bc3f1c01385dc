# LEAK-49: a coordinator that woke sent withdrawn prompts

**Found by** a model that attacked LEAK-27's fix.

**How it showed.** In 3 of 16 pauses of 3 s, a firm read a term after its Hide had been answered and the waiting session had failed.

**Cause.** A gateway sent each new session along with its nudge, and the coordinator started from that copy however old it was.

**Fix.** A nudge has only the id, and the coordinator reads the session from the store. A session that it has read is under way, and a Hide may come too late for that one.

**Test.** `test_a_coordinator_that_wakes_sends_no_withdrawn_prompt`.

**Cost.** One read of the store before each first token.
