# A restore erased the terms of a matter that got its key during the backup

**Found by** the operator tester, a model, as a lead from reading. A test then showed it.

**How it showed.** After the upgrade, a backup copied an ended session with no `matter_key`. The store then gave the matter its key, and the backup copied the terms and another session with it. A restore that repeated the other session's deletion erased the terms, though the matter had a draft left.

**Cause.** Ended sessions are copied before the backup's moment, on the assumption that they never change. `give_keys` changes them.

**Fix.** `store/copying.py` leaves a session that still lacks its key to the moment itself.

**Test.** `test_a_matter_that_gets_its_key_during_a_backup_keeps_its_terms` in `tests/store/test_restores.py`, which failed without the fix.

**Cost.** The snapshot is held for longer while an upgraded store has such sessions.

**Tried and dropped.** Nothing else was tried.
