# OTHER-62: `FirmSlow` led nowhere for several slow firms, and misses a distant one

**Found by** a tester, a model, that followed the runbook. **Partly fixed.**

**How it showed.** With two of three firms slow, the alert's ratio was over its bound for both, but the status named neither. With one firm 900 ms away, the status named it, but the ratio was 0.03 s.

**Cause.** The status measures a firm against half of the others. The alert measures the time to a server's next answer, which is short while many are under way.

**Fix.** The runbook says what to do if the status names no firm. Nobody has followed that step with the fault in force.

**Open.** The alert still misses a distant firm. No fix was tried, since it needs another metric. `test_a_distant_firm_is_slow_though_many_answers_are_under_way` is expected to fail.
