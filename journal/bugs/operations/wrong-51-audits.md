# WRONG-51: audits made a sound firm silent

**Found by** a model that audited sessions from before a roll-out, at 988ffa1c.

**How it showed.** FirmSilent fired, and `usage` charged the firm for absence while it answered.

**Cause.** An audit convenes its roster's panel, whose absent firms were reported like any other's.

**Fix.** A coordinator's status leaves out a roster that is neither current nor has open sessions.

**Test.** `test_an_audit_of_a_drained_roster_makes_no_firm_silent`.

**Cost.** None seen.
