# STOP-16: `up` never finished starting once its admin key was revoked

**Found by** the operator tester, a model.

**How it showed.** It said "Waiting for the gateways" for ever, and restarted no node.

**Cause.** It took the 401 of `/metrics` for "not up yet".

**Fix.** On a 401 it goes by `/health`, for 20 s at most, and says where to put a valid key.

**Test.** `test_a_restart_keeps_an_admins_roster_and_outlives_her_first_key` in `tests/lab/test_up.py`. It failed without the fixes.

**Cost.** None.

**Tried and dropped.** Making a new admin key unasked would undo a deliberate revocation.
