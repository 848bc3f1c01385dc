# LOSS-17: a restart after a failover was taken for damage

**Found by** the store tester, a model.

**How it showed.** A former primary restarted before its rewind, and called its sound disk damaged. Two such verdicts, or one beside a lost disk,
stopped the store.

**Cause.** It had fetched the new timeline's history. PostgreSQL aims for the newest history that it has, and refuses to start if that branched off
before its own log ends. The error has the code of corrupt files.

**Fix.** Before each start, the node removes the histories of later timelines than any on which it has log. A standby fetches them again.

**Test.** `test_a_power_cut_before_the_rewind_is_no_damage` in `tests/replica/test_rejoining.py`, which failed on 0.2.0's nodes.

**Cost.** None seen.

**Considered and dropped.** Leaving that message out of the signs of damage: the database would still not start, and so not vote.
