# A moved file could be moved again, and could lack its installation's id

**Found by** the backup tester, a model.

**How it showed.** A move to A was stopped and the file was moved to B. The first command, run again, opened A too, where a key that B had revoked worked. Also, a 0.2.0 store that was moved before its first backup was "another installation" than its successor.

**Cause.** Any unfinished target passed for the one that the file had been handed over to. The installation's id was made only in the migrated copy.

**Fix.** Each move has an id, which it writes to the old file and to the mark on its target. Only a target with that id can be finished. A move gives the old file an installation's id, as a backup does.

**Test.** `test_only_the_move_that_closed_a_file_can_be_finished` and `test_a_moved_store_that_had_no_id_is_of_its_successors_installation` in `tests/store/test_restores.py`. Both failed without the fix.

**Cost.** None that was seen. **Tried and dropped.** Nothing else was tried.
