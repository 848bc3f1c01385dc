# STOP-73: one short draft kept its user's contract from getting room

**Found** by a model that tested STOP-48's fix. Her contract had place 1 for 70 s.

**Cause.** Room went to the user who held least, so every newcomer, and whoever had just given way, went before her.

**Fix.** A user who holds less than she asks for counts as holding nothing.

**Test.** `test_her_short_draft_does_not_put_her_contract_behind_every_newcomer`.

**Cost.** Her second, longer text can go before another user's later first one.
