# OTHER-16: `enbanc up` could hang for good on SIGTERM

**Found by** CI.

**How it showed.** CI refused a submission that had passed before. A test's teardown sent SIGTERM to `enbanc up`, and waited 880 s for it to end.

**Cause.** The stop signal raises `KeyboardInterrupt` at whichever instruction runs, and later signals are ignored. Two places lose it. `Popen.poll` takes its lock one line before its `try`, so an interrupt there keeps the lock, and the final `wait` of the shutdown blocks on it. And Python discards an exception that is raised inside a finalizer.
With a supervisor that polls 60 children without sleeping, 2 of 100 randomly timed signals hung it in that `wait`. CI kept no stack of the hung process, so which of the two it met is an inference.

**Fix.** The supervisor polls and restarts its children with the signals deferred. An interrupt that a finalizer swallows is raised again.

**Test.** `tests/lab/test_interrupts.py` lands the signal at each of the two places. Both hung without the fix.

**Cost.** None.

**Tried and dropped.** Repeating the failed test's last steps on real clusters, over 100 times, never hung. Nor did 100 signals to a supervisor of six children.
