# No alert fires for a full store while no session is open

**Found by.** the operator tester, a model.

**How it showed.** The SQLite disk filled, and every new session was refused. `/ready` and `enbanc status` said so, but no rule in alerts.yml fired.

**Cause.** `NothingCommitted` needs open sessions.

**Fix.** `WritesFailing` fires when a request got 504 and no token has been committed since. On a real cluster whose SQLite file could not grow, a new session got 504, and the gateway's counter showed it while no session was open.

**Test.** Two cases in `deploy/prometheus/alerts.test.yml`. The first failed without the rule.

**Cost.** It also pages for five minutes if an idle store failed one request and has recovered.

**Left.** No metric says that the store is full, so nothing fires until a request has failed. `/ready` shows it sooner.

**Tried and failed.** Nothing.
