# OTHER-45: reading a lone contract raises NothingCommitted

**Found by** a model that followed the runbook under Prometheus.

**How it showed.** On an idle cluster, a contract of 89,000 tokens took minutes to read. The alert was raised, and the runbook blamed the store.

**Cause,** from reading. The rule takes any open session without commits for a store that cannot write.

**Open:** no fix has been tried. The runbook now names this cause.

**Test.** `test_a_lone_contract_that_is_being_read_pages_nobody` is expected to fail.
