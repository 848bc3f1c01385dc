# OTHER-46: damage that takes Prometheus's key clears StoreDamaged

**Found by** a model that followed the runbook under Prometheus.

**How it showed.** Once rows of `keys` were lost too, StoreDamaged cleared and NoGateway was raised. `enbanc status` still named the damage.

**Cause,** from reading. `/metrics` checks its caller's key before the part that reports damage.

**Fix.** Damage met while checking the key is reported like any other. Such a scrape gets only `enbanc_problem`, with the damage alone, since its caller is unknown.

**Test.** `test_a_scrape_whose_own_key_is_lost_still_tells_of_damage`, which had been expected to fail.

**Cost.** The page comes after StoreDamaged's five minutes, where NoGateway took one.

A model pointed out that WritesFailing took a successful scrape for a whole one, so that an old 504 would have looked new afterwards. It now goes by `enbanc_coordinators`.
