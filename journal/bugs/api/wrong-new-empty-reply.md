# A response with no text vanished from its conversation

**Found by** the clients tester, a model.

**How it showed.** Continuing it got 400 from a template that wants alternating roles.

**Cause.** Every empty message was dropped.

**Fix.** An empty reply keeps its turn, unless it is the last.

**Test.** `test_a_reply_with_no_text_keeps_its_turn` in `tests/gateway/test_late_writes.py`. Without the fix it got two user's turns in a row.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
