# WRONG-61: a retrial clears a process that is wrong only in batches

**Open.** Only the manual has changed: it says to restart a server before it is trusted.

**Found** by a model that attacked [WRONG-35's fix](bug-wrong-35-probes.md). A process was wrong from the seventh row of a pass on. Its twin caught it, its retrial cleared it, and after `--trust` 14 and 9 of 24 drafts were wrong. With a restart first, none was.

**Cause.** A retrial scores one position afresh, in a pass of its own. That need not repeat whatever caused the dispute.

**Tests.** `test_a_process_that_is_wrong_only_in_batches_does_not_outlive_its_dispute` fails. So does `test_an_accused_process_is_retried_before_it_is_seated_again`, where the server is away or the finder dies.

**Design, untried.** One rule closes both: a process that stays in dispute is replaced before it is seated again.

- Store each party's `Hello.process` with the dispute, and pass it on in `Accused`. An acquittal removes it, and `--trust` does not.
- No coordinator seats that process. Once the hearing is over, or the server is trusted, each tells it to end, and does so again whenever it connects. So it does not matter who was away.
- A new process has another number, so there is one restart for each dispute. A server that ignores the order stays refused until its firm restarts it. One that gives no number can only be trusted as now.
- Delete `worker/retrial.py` and `Summons.retrial`, and restate both tests as "this process is not seated again". No memory for a second model is then needed.

**Why it is not made yet.** The sound party would end too, and stay down unless something restarts it. Several tests in `tests/coordinator/test_disputes.py` start workers by hand, and rely on the sound one staying connected and holding the dispute through an outage of the store. A worker that replaces itself by `exec` needs no supervisor, but still drops its links, so those tests must be worked through first. The rule also costs a sound server its caches.
