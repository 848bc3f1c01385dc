# One faulty server got all its twins unseated

**Found by** the engine tester, a model.

**How it showed.** One of a firm's three servers began to score wrongly. In 2 of 5 such faults all three were put in dispute, and the consortium stopped. No token was wrong.

**Cause.** The faulty server is compared with both twins before it is unseated, in one answer or at two coordinators. Both servers of every pair go, and only the operator could bring one back.

**Not fixed.** `test_a_sound_server_is_left` shows it, and is marked as expected to fail.

**Tried and undone: hearings.** If B and C had each differed from A and from nobody else, both scored a disputed position again, and were seated if they agreed. On real processes the consortium was then ready 5 s after each of five single faults.
Another tester, a model, gave B and C the same wrong weights. They cleared each other, the sound A stayed out, and 3 of 4 new sessions differed from the reference. So a pause had become wrong text.
A coordinator sees the same answers whether A alone is faulty or A alone is sound, so no rule can tell the two apart.

That tester also got two servers with different faults cleared, since a hearing asked only for a short first list. Asking with the session's own settings mended that case, but not the first.

**Tried and dropped.** Unseating only the server that the pairs share, for the same reason: it may be the only sound one.

**Cost.** One faulty server can stop the consortium until the operator runs `enbanc status --trust`.

## Why no rule can seat a twin

A rule sees only answers and their times. Take any run in which it seats B, whose answer differed from A's. Now let A's answers be the model's true ones, and let B, with every server that agreed with it, have the same wrong weights. The run looks the same, so the rule seats B there too, and its tokens are wrong.
One bad copy of a model, or one bad library, rolled out to most servers, makes just that case.

| Other evidence | Why it does not help |
| --- | --- |
| The pinned probes | The faulty server passed them, or it would have had no seat. Failing them later convicts one server, but acquits no other. |
| Replaying committed tokens | They may have come from the faulty server. |
| A server that then agrees with its twin | That shows a passing fault in it, but both may now be wrong. |
| Ignoring comparisons with a server that is already out | That leaves C seated although it is known to differ from A, which may be the sound one. |

Only the firm can say which weights are its model, and `--trust` passes that on.
