# STOP-10: a folder that does not load stopped a worker from restarting

**Found by** the models tester, a model.

**How it showed.** With a half-copied model listed beside the good one, the worker failed 16 starts in a minute.

**Cause.** At the start any folder's failure was fatal.

**Fix.** The worker starts if any folder loads, and retries the rest as it does while serving. `join` still wants them all.

**Test.** `test_a_folder_that_does_not_load_stops_a_start_only_if_it_is_the_only_one`. It uses the new loader, so the tester's script is what showed the old fault.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
