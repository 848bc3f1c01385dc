# OTHER-33: `--forget` cleared no alert, and counters fell

**Found by** a model that ran 988ffa1c with a real Prometheus.

**How it showed.** Two alerts lasted a day whatever the operator did. A server's count of answers fell when a roster drained.

**Causes.** The alerts took the last day's maximum for what is expected. The counts belonged to seats, and went with them.

**Fix.** Both alerts test the status's own problems. A link keeps the totals of the seats that it has left.

**Tests.** `test_the_alerts_fire_when_they_should`, `test_a_links_totals_outlast_a_roster_and_include_a_wait_that_never_ends`.

**Cost.** Operators copy the alerts again.
