# A worker whose model hung did not exit on SIGTERM

**Found by** the core tester, a model.

**How it showed.** The worker gave up its drain and closed its links, and was still there 20 s later.

**Cause.** Python joins every pool's threads before it exits. Gateways, coordinators and store nodes share that entry point, so a stuck thread held them too. A model that hung in one of the first passes also kept the worker from looking at the signal at all.

**Fix.** Once a node that was told to stop has wound down, `cli/node.py` gives its threads 5 s and then exits. The first passes give way to the signal.

**Test.** `test_no_node_waits_for_a_stuck_thread` and `test_a_model_that_hangs_in_its_first_pass_does_not_hold_it` fail without the fix.

**Cost.** A thread's work that outlasts those 5 s is cut off, as by a crash.

## A thread that holds the interpreter's lock

**Cause.** No Python code runs then, the signal's handler included.

**Fixed later, under OTHER-27.** A native handler sets an alarm of 15 s and then passes the signal to Python, whose handler cancels it. So only a process in which no Python can run is ended. Compiling it adds 0.06 s to a worker's start. The test is `test_a_model_that_hangs_with_the_interpreter_lock_does_not_hold_it`.

**Tried and undone.** The C half of the handler still writes to the wake-up pipe. A worker gave that pipe to a small child, and a thread wrote to it every second. After a stop signal, 15 s without a byte made the child kill the worker. That ended the hang, but a tester, a model, found two worse bugs:

- The event loop had lost the pipe, so nothing woke it while it had no timer. A worker whose first pass hung, without the lock, ignored SIGTERM and Ctrl-C. `test_a_signal_wakes_a_worker_that_has_no_timer_running` fails with the child, for both signals, and passes without it.
- A back end's forked helper shared the pipe, so the helper's SIGTERM counted as the worker's. A later load that held the lock for 15 s then killed a worker that nobody had stopped. See `bug-stop-new-forked-helper.md`.

The pipe does not say which process got a signal, and Python's fork hooks miss a fork in C. Nor can a child kill a worker that is a container's first process.

**Considered and not built.** `faulthandler.dump_traceback_later` cannot be armed by a signal, and if always armed would kill a worker that was only frozen for a while. The signal's default action would skip the drain.
