# A worker whose model hung did not exit on SIGTERM

**Found by** the core tester, a model.

**How it showed.** The worker gave up its drain and closed its links, and was still there 20 s later.

**Cause.** Python joins every pool's threads before it exits. Gateways, coordinators and store nodes share that entry point, so a stuck thread held them too. A model that hung in one of the first passes also kept the worker from looking at the signal at all.

**Fix.** Once a node that was told to stop has wound down, `cli/node.py` gives its threads 5 s and then exits. The first passes give way to the signal.

**Test.** `test_no_node_waits_for_a_stuck_thread` and `test_a_model_that_hangs_in_its_first_pass_does_not_hold_it` fail without the fix.

**Cost.** A thread's work that outlasts those 5 s is cut off, as by a crash. A thread that hangs while it holds the interpreter's lock stops the signal's handler too, and still needs SIGKILL.
