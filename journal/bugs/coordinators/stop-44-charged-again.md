# STOP-44: a contract was charged each time that its session was seated

**Found** by a model that tested the core. After a final space, or a coordinator's restart, a lawyer's drafts stood for minutes.

**Cause.** Every seating charged the whole text, and what was cached came back only once, with the first token.

**Fix.** A text is charged once, and never for a session that has tokens. That alone left 49 s: a session that drew its first token again was held back for its own charge, which only that token would have cancelled. Such a session now goes on whatever its user owes.

**Test.** `tests/engine/test_charges.py`. The two cases took 2.7 and 0.3 s.

**Cost.** A text that really is read a second time is free.
