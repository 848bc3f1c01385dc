# STOP-10: a bad entry in `models` killed a serving worker

**Found by** the review tester, a model.

**How it showed.** `~models/new` made the worker exit.

**Cause.** `Path.expanduser` raises `RuntimeError` for an unknown user, and the worker caught only foreseen errors.

**Fix.** Such a path stays as it is, so it is only a folder that does not load. No error in reading the settings ends the worker.

**Test.** `test_a_tilde_that_names_no_user_is_only_a_folder_that_is_missing` and `test_no_error_in_reading_the_settings_ends_the_worker`. Both failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
