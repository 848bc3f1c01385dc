# A restored store replaced the only backup with all of a cancelled text

**Found by** a tester of the operator's tools who read the code, a model.

**How it showed.** A test showed it: Monday's backup is restored with Tuesday's as `--removals`, and the next backup replaces Tuesday's.

**Cause.** Both states held the session and its cancellation, and their lengths were not compared.

**Fix.** `lost_text` in `store/comparing.py` compares them.

**Test.** `test_a_restored_store_replaces_no_backup_with_more_of_a_cancelled_text` in `tests/store/test_restores.py`, which failed without the fix.

**Cost.** Replacing a full backup looks up each session that was cut short.

**Tried and dropped.** Nothing else was tried.
