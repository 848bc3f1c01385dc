# WRONG-61: a retrial clears a process that is wrong only in batches

**Found** by a model that attacked [WRONG-35's fix](../servers/wrong-35-probes.md). A process was wrong from the seventh row of a pass on. Its twin caught it, its retrial cleared it, and after `--trust` 14 and 9 of 24 drafts were wrong. With a restart first, none was.

**Cause.** A retrial scores one position afresh, in a pass of its own. That need not repeat whatever caused the dispute.

**Fix.** One rule replaces the retrial: trust is for a new process only. The store lists the processes that have [held a server's number](wrong-56-server-numbers.md), and `--trust` marks them as spent before it ends the dispute. No coordinator seats a spent process, and each tells it so whenever it connects, so it does not matter who was away. The worker then replaces itself by `exec`. A process that began during the dispute has never held the number, and one that a hearing clears is not spent, so neither restarts.

**Tests.** `tests/coordinator/test_spent_processes.py`, and `test_servers_that_are_trusted_again_serve_from_new_processes` on real processes.

**Cost.** A sound server loads its models again when it is trusted, and loses its caches. If its folder was overwritten meanwhile, it is refused as after any restart. No memory for a second model is needed any more.

**Rejected.** Ending the process when the hearing ends would drop the links by which a sound server spreads a dispute that the store lacks. Storing the process with each dispute would have had to pass through servers of 0.4, which drop unknown fields.

**Limits.** A server of 0.4 does not restart by itself, and stays refused until its firm restarts it. One of 0.3 does not name its process, and a dispute that 0.4 stored has none, so those need a restart before `--trust`.
