# OTHER-59: `enbanc chaos` refused firms with several servers

**Found by** a model that tried to repeat [the untraced pauses](../servers/stop-48-untraced.md).

**How it showed.** With three of `two-servers`' firms as `--conditions`, it said `firm-00/1 is listed twice`.

**Cause.** It added a second server to each firm that suffers faults, even one that had it already.

**Fix.** It adds only those that are missing. Runs with two and with four servers a firm then passed.

**Test.** `test_a_spare_is_added_only_to_a_firm_with_one_server`, of which two cases failed without it.

**Cost.** None.
