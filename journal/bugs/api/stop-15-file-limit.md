# STOP-15: a gateway exited at its limit of open files

**Found by** the review tester, a model.

**How it showed.** With 1,100 clients under a limit of 1,024 files, the gateway exited.

**Cause.** A chore reads `/proc` ten times a second, and any chore's exception ended the node.

**Fix.** Every chore of the gateway runs under `chores.persist`, which logs the error's kind and place and starts it again after a second.

**Test.** `test_a_chore_that_raises_is_run_again` in `tests/gateway/test_endurance.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
