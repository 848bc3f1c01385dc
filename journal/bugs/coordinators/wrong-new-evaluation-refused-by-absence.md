# An evaluation was called refused while the willing server restarted

**Found by** a tester of the coordinator's fixes, a model.

**How it showed.** A firm had caps of 3 and 128. While the second server restarted, an evaluation got 409 `evaluations_refused`.

**Cause.** A firm had refused once all its seated servers had.

**Fix.** It counts as away while a server that the store remembers is not seated, so the evaluation waits, and then gets 503.

**Test.** `test_a_firm_has_not_refused_while_one_of_its_servers_is_away` in `tests/coordinator/test_evaluations.py`, which failed without the fix.

**Cost.** A firm that refuses gives 503, not 409, until a server that it has retired is forgotten.

**Tried and dropped.** Nothing else was tried.
