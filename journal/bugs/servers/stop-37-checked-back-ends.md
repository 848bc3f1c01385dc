# STOP-37: back ends that passed the check failed in a worker

**Found** by a model that tested firms' back ends. One that stacks its rows died on an empty pass. One that reuses a buffer for its lists was unseated. One whose states are records broke its twins' link at every parcel.

**Cause.** The worker asked more of a back end than its contract does.

**Fix.** The worker calls every back end through one class, which sends it no empty batch and copies its lists and exported states. Elements that are no plain numbers travel as bytes, and the receiver gives them the type that its own model exports.
`worker check` now also drives the model through that class, the pool and parcels, with parking and without.

**Tests.** `tests/worker/test_watched.py`, `tests/worker/test_rehearsal.py` and `test_twins_exchange_states_that_are_no_plain_numbers`.

**Cost.** One more copy of each list, and of each exported state.
