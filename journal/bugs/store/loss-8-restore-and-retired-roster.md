# LOSS-8: a restore cut short a session that had finished

**Found by** the operator tester, a model.

**How it showed.** A session that was open in the backup and then finished came back with 25 of its 600 tokens, because its roster was retired later.

**Cause.** The restore fired the retirement's trigger on every session that the backup held as open, and the record did not say which sessions the retirement had really ended.

**Fix.** `roster_retired` is now one of the endings that a record holds. Rosters are inserted, not updated, so the trigger does not fire. The other sessions resume on the retired roster, and the command names it.

**Test.** `test_a_retirement_ends_only_the_sessions_that_it_ended` in `tests/store/test_restores.py`, which failed without the fix.

**Cost.** Such a session pauses if its models are gone, until `rosters retire` is run again. With a record from before 0.3.0, sessions that the retirement did end resume too.

**Tried and dropped.** Nothing else was tried.
