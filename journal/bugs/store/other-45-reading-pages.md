# OTHER-45: reading a lone contract raises NothingCommitted

**Found by** a model that followed the runbook under Prometheus.

**How it showed.** On an idle cluster, a contract of 89,000 tokens took minutes to read. The alert was raised, and the runbook blamed the store.

**Cause,** from reading. The rule takes any open session without commits for a store that cannot write.

**Fix.** The rule is silent while every open session is still unread, which the new gauge `sessions_unread` counts, and the firms are reading.

**Test.** "a lone contract that is being read" in `deploy/prometheus/alerts.test.yml`. It replaces a test that was expected to fail, and adds a reading that stops and a draft that stands beside the contract.

**Cost.** If the store fails during such a reading, this alert waits for the reading's end or for another session. WritesFailing does not.

**Not chosen.** Silence during any reading would hide a broken store beside a long contract.
