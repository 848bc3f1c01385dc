# One damaged record ended a coordinator at every start

**Found by.** The reviewer, a model.

**How it showed.** A flipped bit in a restored open session killed whichever coordinator took it.

**Cause.** Chores caught only an outage of the store, and a session went from the store to the engine unchecked.

**Fix.** A session is checked as an audit would check it before it is resumed. A batch that cannot be decoded is halved until the bad record stands alone, and `Ledger.fail` ends that session without reading it.
A chore logs any exception and goes on, and so do audits, evaluations, the check of probes, the drafter's watcher and a gateway's dialling. The engine's step and the commits are still fatal.

**Test.** `tests/coordinator/test_chores.py`, with seven kinds of damage. All eight of its cases were seen to fail on the commit before the fix.

**Cost.** A session that a later release wrote, and that this one cannot decode, fails if this one is given it.
