# WRONG-67: with no coordinator, the status called running gateways gone

**Found** by a model that followed the runbook. The status advised forgetting a gateway that ran, and showed no open session while one was open.

**Cause.** Both came only from the coordinators' reports.

**Fix.** Gateways have a list of their own, and are missed only while a coordinator is heard. With none, open sessions are counted from the store. The runbook also says to remove a retired gateway from Prometheus's targets.

**Tests.** The two `test_with_no_coordinator…` in `tests/gateway/test_status.py`.
