# STOP-83: after ten one-token sessions, new ones got 500

**Found by** a model that attacked the first fix for WRONG-78, which caused it. It was never released.

**How it showed.** After 24 requests for one token, 26 of 30 lawyers got `internal_error`.

**Cause.** That fix dropped the assumed length of a session once ten had ended. The mean was then 0, and admission divides by it.

**Fix.** Admission has its former length again. The measured one only scales what others take from a waiter.

**Test.** `test_very_short_sessions_keep_no_later_crowd_out`. The tester's script passes.

**Cost.** Where few and short sessions end, estimated waits stay too long.
