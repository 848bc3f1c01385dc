# Under `lockstep`, losing an idle server hung every later session

**Found by.** The core tester, a model.

**How it showed.** After many sessions had ended together, one of a firm's two servers was stopped. New sessions got no token.

**Cause.** The policy waited for answers whose shares of the sessions add up to one. With no session, the shares were never worked out again.

**Fix.** With no session open it waits for nobody.

**Test.** `test_lockstep_goes_on_after_a_server_is_lost_while_nothing_runs`, which failed without the fix.

**Cost.** Nothing.
