# A signal to a back end's forked helper stopped the worker

**Found by** a tester of the engine's fixes, a model.

**How it showed.** A back end started a `multiprocessing.Process` as it loaded, and terminated it. The worker stopped at once. With the watchdog of `bug-stop-new-stuck-thread.md`, it was killed later instead.

**Cause.** A forked process keeps the signal handlers and the event loop's wake-up socket. The loop took every number on that socket for a signal of its own.

**Fix.** In a worker, the socket only wakes the loop. The stop comes from a Python handler, which runs only in the process that got the signal.

**Test.** `test_a_signal_to_a_back_ends_forked_helper_does_not_stop_the_worker`.

**Cost.** None. As before, a helper that is forked while the worker serves ignores SIGTERM unless it sets its own handler.
