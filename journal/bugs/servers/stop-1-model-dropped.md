# STOP-1: an outage made a worker drop the roster's model

**Found by** the core and models testers, both models.

**How it showed.** A firm had unlisted its old model, and lost its connections for 5 s. The model was dropped, and every session paused until the firm acted.

**Cause.** The worker took "no lane is open for it" for "no roster needs it".

**Fix.** After each reading of the rosters, a coordinator tells each server which of its firm's models are in use. A worker drops an unlisted model only after it has held that word for 5 s.

**Test.** `test_a_model_is_dropped_only_on_a_coordinators_word` in `tests/worker/test_holdings.py`. Without the fix the model went at its first check.

**Cost.** A new message, `Needed`, in version 4 of the protocol.

**Tried and dropped.** Dropping only after a `Release` would keep a model for good if its roster drained during an outage, and says nothing of one that has not been served since a restart.
