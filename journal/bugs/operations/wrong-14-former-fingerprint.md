# WRONG-14 again: after the upgrade, a repeated `roll-out` went back to the old model

**Found by** a tester of the fixes for 0.3.0, a model.

**How it showed.** On a roster of Transformers models from 0.2.0, the second `roll-out` gave new sessions the old model.

**Cause.** WRONG-6's fix hid former fingerprints from the operator, so the old model's present one looked like a model that no roster had had.

**Fix.** A model is offered under the fingerprints that some roster has had, or else under its present one.

**Test.** `test_a_model_goes_by_its_former_fingerprint_only_if_a_roster_has_that` in `tests/gateway/test_admin.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
