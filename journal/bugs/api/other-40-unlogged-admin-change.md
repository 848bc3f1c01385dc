# OTHER-40: an admin change could land with no line in the log

**Found.** A tester (a model) stalled the store, and hung up on a change of retention, which then landed.

**Cause.** The gateway logged only after the handler had succeeded.

**Fix.** It logs `admin request` as soon as the admin key has been checked, before any write. `admin action` still follows a success.

**Tests.** `test_an_admin_change_that_gets_no_answer_is_in_the_log`.

**Cost.** One more line for each attempt, so several while a request waits out an outage.
