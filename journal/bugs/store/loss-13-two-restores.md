# LOSS-13 and LOSS-21: a restore had no owner, and changed its target before checking it

**Found by** the operator tester, a model.

**How it showed.** A second restore emptied the first's target, which the first then opened with sessions missing. A refused restore had migrated the store in use.

**Cause.** Any run cleared the store, and any run removed the mark. The check for emptiness came after the migration.

**Fix.** The mark names its run, and every write is a transaction that first checks it (`store/filling.py`). The latest run takes over, and an earlier one fails at its next write. Emptiness is checked by reads before the migration, and again in the claim. A node likewise refuses a backup before migrating it.

**Test.** `test_of_two_restores_at_once_the_earlier_stops_and_opens_nothing` and `test_a_refusal_migrates_nothing` in `tests/store/test_restores.py`. Both failed without the fix.

**Cost.** A few more round trips for each batch.

**Tried and dropped.** Considered and not built: a lock that the first run keeps. A run that hangs on another machine could then never be replaced.
