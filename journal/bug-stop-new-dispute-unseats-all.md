# One faulty server got all its twins unseated

**Found by** the engine tester, a model.

**How it showed.** One of a firm's three servers began to score wrongly. In 2 of 5 such faults all three were put in dispute, and the consortium stopped. No token was wrong.

**Cause.** The faulty server is compared with both twins before it is unseated, in one answer or at two coordinators. Both servers of every pair go, and only the operator could bring one back.

**Fix.** Both still go at once. But the store now keeps each pair, and the coordinator that saw one keeps its position for 30 s. If B and C have each differed from A and from nobody else,
it holds a hearing (`coordinator/hearings.py`): B and C score the position at which A differed from B, in an engine of their own that can decide no token. If their lists agree, B is cleared. C needs a hearing of its own.
If they differ, that is a dispute like any other, and all three stay out. A is never cleared.

**Tried and dropped.** Unseating only the server that the pairs share. That A differs from B at one position, and from C at another, does not show that B and C agree: A may be the only sound one.
Making B and C score everything together until the operator acts would have changed the table of answers, follow-ups and room.

**Test.** `tests/coordinator/test_blame.py`, with real links, scorers and store. Its former test, a strict expected failure, wanted a twin left at the very moment of the dispute, which no safe rule gives.
The new ones want both twins back after their hearings, nobody back while only one has answered, and nobody back when the twins differ. The first failed with hearings turned off.
In the tester's script, on real processes, the consortium was ready 5 s after each of five faults. After two of them only the faulty server was out. After three, so was the one twin that it had been compared with, which needs the operator.
No hearing has been tried at servers with limited room.

**Cost.** Sessions pause for about a second, and the one that met the contradiction rests for 5 s. The operator is still needed if a second fault, such as the loss of that coordinator or of the store, lasts through the 30 s.
Two servers that are wrong in the same way outvote a sound one, as in any vote. A hearing compares [the session's own first lists](bug-wrong-new-hearing-too-short.md), and no follow-up.
