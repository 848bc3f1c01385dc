# A worker whose model hung did not exit on SIGTERM

**Found by** the core tester, a model.

**How it showed.** The worker gave up its drain and closed its links, and was still there 20 s later.

**Cause.** Python joins every pool's threads before it exits. Gateways, coordinators and store nodes share that entry point, so a stuck thread held them too. A model that hung in one of the first passes also kept the worker from looking at the signal at all.

**Fix.** Once a node that was told to stop has wound down, `cli/node.py` gives its threads 5 s and then exits. The first passes give way to the signal.

**Test.** `test_no_node_waits_for_a_stuck_thread` and `test_a_model_that_hangs_in_its_first_pass_does_not_hold_it` fail without the fix.

**Cost.** A thread's work that outlasts those 5 s is cut off, as by a crash.

## A thread that holds the interpreter's lock

**Cause.** No Python code runs then, the signal's handler included.

**Fix.** The C half of the handler still writes to the wake-up pipe. A worker gives that pipe to a small child (`worker/watchdog.py`), and a thread writes to it every second. After a stop signal, 15 s without a byte make the child kill the worker.

**Test.** `test_a_model_that_hangs_with_the_interpreter_lock_does_not_hold_it`. Without the watchdog its process was still there at the time-out.

**Cost.** One idle Python process for each worker. A stopping worker that is frozen, or holds the lock, for 15 s is killed, and so loses its drain and up to 5 s of its record.

**Considered and not built.** `faulthandler.dump_traceback_later` cannot be armed by a signal, and if always armed would kill a worker that was only frozen for a while. The signal's default action would skip the drain.
