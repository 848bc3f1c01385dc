# One faulty server can get all its twins unseated (open)

**Found by** the engine tester, a model.

**How it showed.** One of a firm's three servers began to score wrongly. In 2 of 5 such faults all three were put in dispute, and the consortium stopped. No token was wrong.

**Cause.** The faulty server is compared with both twins before it is unseated, in one answer or at two coordinators. Both servers of every pair go.

**Not fixed.** Unseating only the server that the pairs share was rejected without being built. That A differs from B at one position, and from C at another, does not show that B and C agree:
A may be the only sound one. Each would then decide tokens alone after a disagreement. They could vouch for each other only by both scoring a position at which A differed,
and neither the engine's table, which keeps one list for a firm, nor the store's record of a dispute can hold that.

**Test.** `test_a_sound_server_is_left` in `tests/coordinator/test_blame.py` shows it, as a strict expected failure.

**Cost.** The operator must run `enbanc status --trust` for the sound servers.
