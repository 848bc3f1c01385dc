# LEAK-2 and OTHER-8: keys were checked and written in two steps

**Found by** the operator, privacy and record testers, all models.

**How it showed.** A key made during its user's revocation worked for ever. Two revocations at once removed the last admin key. A user could hold more than 20 keys.

**Cause.** Each check was a read, and the write had no condition.

**Fix.** Making and revoking keys, sign-outs included, are transactions under one lock. Their guards are that the asking key is valid, that there is room, and that an admin key remains.

**Test.** `test_a_key_that_is_being_made_does_not_outlive_its_maker` and `test_of_two_admin_keys_revoked_at_once_one_stays` in `tests/gateway/test_directory_races.py`, which failed without the fix. `tests/store/test_races.py` races them, and the limit, on both databases.

**Cost.** On PostgreSQL, sign-ins and other changes of keys take turns, each for a few round trips and a commit.

**Tried and dropped.** Nothing else was tried.
