# STOP-46: a balancer at a retired coordinator's address found only one coordinator

**Found** by a model that tested the core. The service stayed down.

**Cause.** A server never sought a coordinator at another's address, and remembered retired ones for good.

**Fix.** Only running coordinators' addresses count as taken.

**Test.** `test_a_retired_coordinators_listed_address_is_asked_for_the_others`. The case made 6 of 6 links.

**Cost.** A few more dials to a dead address.
