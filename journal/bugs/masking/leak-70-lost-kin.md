# LEAK-70: a blank page dropped a Hide that was made in a sibling

**Found by** a model that attacked LOSS-38's fix.

**How it showed.** One page of `scopes` read as zeros. A continuation with no matter got 201, and the firms got a term that she had hidden in its sibling.

**Cause.** Kin were listed from that table alone, so a lost family was never read.

**Fix.** Each step from an [origin](leak-61-other-stems.md) to its families also asks the inventory. Reading a lost family then gives 503.

**Test.** `test_a_family_is_found_by_its_origin_whichever_record_is_lost`.

**Cost.** See LEAK-61's.
