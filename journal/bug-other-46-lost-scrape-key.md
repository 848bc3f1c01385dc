# OTHER-46: damage that takes Prometheus's key clears StoreDamaged

**Found by** a model that followed the runbook under Prometheus.

**How it showed.** Once rows of `keys` were lost too, StoreDamaged cleared and NoGateway was raised. `enbanc status` still named the damage.

**Cause,** from reading. `/metrics` checks its caller's key before the part that reports damage.

**Open:** no fix has been tried. The runbook now names this cause.

**Test.** `test_a_scrape_whose_own_key_is_lost_still_tells_of_damage` is expected to fail.
