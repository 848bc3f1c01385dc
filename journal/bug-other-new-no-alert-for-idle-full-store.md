# No alert fires for a full store while no session is open

**Found by.** the operator tester, a model.

**How it showed.** The SQLite disk filled, and every new session was refused. `/ready` and `enbanc status` said so, but no rule in alerts.yml fired.

**Cause.** `NothingCommitted` needs open sessions.

**Fix.** None in the rules. No promise covers it, and a new alert is a feature. The runbook now says to watch `/ready` too.

**Test.** None.

**Cost.** None.

**Tried and failed.** Nothing.
