# STOP-87: a short draft put a contract off for 30 s

**Found by** a model that followed a remark in [STOP-73's record](stop-73-second-contract.md).

**How it showed.** A server had `open_tokens` of 30,000, and one draft with a prompt of a dozen words was writing. A contract of 16,925 tokens had its first token after 32 s, against 1.5 s with no draft. All that time it was told to expect 2 or 3 s.

**Cause.** While anybody wrote, a long text was begun only where twice its unread part would fit. So any writer at all kept out a text of over half the room, until it was overdue. The estimate counted only the reading.

**Fix.** The room to spare is at most what the writers hold. On real processes the first token then came after 2.4 s. A text that finds no room is told the time until it is overdue, as well as its reading.

**Tests.** `test_a_short_draft_does_not_put_off_a_contract_that_fits_beside_it` and the one after it. Both failed without the fix.

**Cost.** None was measured. By the sum, the rule changes only for a text of over a third of the room, which `long-context` never has. The estimate is too long if a writer ends sooner.
A contract that does not fit beside the writers still waits up to 30 s, so that they need not take turns with it. The manual now says so.
