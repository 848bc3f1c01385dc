# A second restore stopped the records of removals

**Found by** the second backup tester, a model, in the fix that compares backups by content.

**How it showed.** After a restore of Monday's backup and then of Tuesday's, every record was refused, as the store "has lost a cancellation or failure". That happened if a retirement had ended a session that only Tuesday's held. It also happened if a session was cancelled in the first restored store, and had finished in Tuesday's backup.

**Cause.** A restore notes three kinds of ending for the sessions that it lacks, but the comparison looked for only two. And an ending was dropped once the store had the session, even with another ending.

**Fix.** The comparison looks for all three. A restore notes every ending that the store does not come to have, so its records still hold that for a restore of an older backup.

**Test.** In `tests/store/test_restores.py`: `test_the_records_go_on_after_a_second_restore_finds_a_retired_session` and `test_the_records_keep_the_cancellation_of_a_session_that_a_second_restore_finds_finished`. Both failed without the fix, on both databases.

**Cost.** None that was seen. **Tried and dropped.** Nothing else was tried.
