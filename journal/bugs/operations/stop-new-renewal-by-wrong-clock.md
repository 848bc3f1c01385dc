# One coordinator's wrong date locked every firm out

**Found by** a new tester of the operator's tools, a model.

**How it showed.** A coordinator ran 35 days ahead for 3 s. Every worker replaced its certificate with one that was valid from 34 days hence, and no new connection worked.

**Cause.** A worker checked only that a renewal ends later.

**Fix.** It also refuses one that is not valid yet, and logs that a clock is wrong.

**Test.** `test_a_renewal_by_a_wrong_clock_does_not_replace_a_good_certificate` in `tests/wire/test_authority.py`, which failed without the fix.

**Cost.** A worker whose own clock is over a day behind does not renew until it is set.

**Tried and dropped.** Nothing else was tried.
