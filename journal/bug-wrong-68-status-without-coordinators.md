# WRONG-68: with no coordinator, the status called a gateway gone and counted no sessions

**Found by** a model that followed the runbook.

**How it showed.** The status advised `--forget` for a gateway that ran, and showed no open sessions while one was open.

**Cause.** Both were taken from the coordinators' reports, of which there were none.

**Fix.** With no coordinator, no gateway is missed, and the open sessions are the store's.

**Tests.** `test_with_no_coordinator_no_gateway_is_taken_for_gone` and `test_with_no_coordinator_the_open_sessions_are_those_in_the_store`.

**Cost.** A gateway that is really gone is named only once a coordinator runs.
