# WRONG-50: the alerts disagreed with the status

**Found by** models that ran 988ffa1c with a real Prometheus, and watched its status page.

**How it showed.** A hung firm paged as a broken store, lost rows raised nothing, and a frozen firm was charted as the quickest.

**Cause.** The metrics had verdicts of their own. A wait was counted only when it ended.

**Fix.** Each scrape runs the status's assessment, and exports its problems as `enbanc_problem`. `enbanc_firm_silent` is drawn from them, and StoreDamaged is a new alert. A stall is counted while it lasts.

**Tests.** `test_a_fault_is_named_by_the_status_and_the_metrics_until_it_ends`, `test_the_alerts_fire_when_they_should`, `test_a_links_totals_outlast_a_roster_and_include_a_wait_that_never_ends`.

**Cost.** A scrape makes five more reads of the store.
