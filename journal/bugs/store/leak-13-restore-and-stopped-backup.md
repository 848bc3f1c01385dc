# LEAK-13: names outlived deletion through a restore, or a stopped backup

**Found by** the operator tester, a model.

**How it showed.** A restore kept the terms of matters whose sessions it lost, so nothing could erase them. SIGTERM left a backup's draft in a hidden folder for ever.

**Cause.** Terms were taken whole from the later state. Only Ctrl-C ran the clean-up.

**Fix.** A restore or move erases terms that have no session. SIGTERM and SIGHUP clean up as Ctrl-C does. A draft is locked by its run, and the next run in that folder removes unlocked ones, also those in `$TMPDIR` (`store/drafts.py`).

**Test.** `test_a_restore_keeps_later_terms_only_for_the_matters_that_it_has` in `tests/store/test_restores.py`, which failed without the fix. `test_a_backup_that_is_stopped_leaves_no_copy` stops the command at a step that the old code lacks.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
