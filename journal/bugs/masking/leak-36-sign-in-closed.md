# LEAK-36: sign-in was open by default, and to revoked users

**Found by** a reviewer (a model), who read the manual and the journal.

**How it showed.** With no `claims`, anybody whom a provider knew could enter. After `users revoke` she could sign in again, and her waiting sessions still started.

**Cause.** `claims` had an empty default, and a revocation touched only keys.

**Fix.** `claims` is required. Revoking a user who signs in through her firm leaves a document in the same transaction, which guards the write of a sign-in's key. `users admit` clears it, or a mistake could not be undone. Her sessions that have no token fail before the revocation is answered.

**Tests.** `tests/gateway/sign_in/test_shutting_out.py`, `test_a_revoked_users_unstarted_sessions_fail` and `test_a_repeated_admission_spares_a_later_revocation`.

**Cost and limits.** A gateway does not start until each firm has `claims`. Users who were revoked before the upgrade look like those who signed out, and must be revoked again. A session does not record its key, so revoking one key alone lets what it queued start.
