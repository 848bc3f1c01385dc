# A removed, silent firm muted two alerts

**Found by** a reviewer, a model, as a suspicion.

**How it showed.** While old sessions waited for a removed firm, `NothingCommitted` and `SessionsPaused` could not fire, whatever else went wrong. Shown with `promtool`, not on a cluster.

**Cause.** Both were muted by any silent firm, on the reasoning that it stops everybody.

**Fix.** They are muted only while every open session is paused.

**Test.** The second case in `deploy/prometheus/alerts.test.yml`, which failed without the fix.

**Cost.** `SessionsPaused` also fires for those old sessions while others are being written.

**Tried and dropped.** Nothing else was tried.
