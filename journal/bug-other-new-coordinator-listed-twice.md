# A second `join` can list a coordinator twice

**Found by.** the operator tester, a model.

**How it showed.** A new kit said `localhost` where `worker.toml` had `127.0.0.1`. The worker dialled both and logged a false `not in use`, but served, with the same text.

**Cause.** `join` keeps every address that the firm listed, and compares them as text.

**Fix.** None.

**Test.** One case of `test_joining_again_keeps_the_coordinators_that_the_firm_added`, an expected failure.

**Cost.** None.

**Tried and failed.** Not built: asking each address for its certificate's name. A coordinator that is down could not be asked, and dropping its address would be the worse fault.
