# A copy with a bad page in the `postgres` database was condemned again and again

**Found by** a tester of 0.3.0's fixes, a model.

**How it showed.** With such a page on the primary, an empty standby and a frozen third node, the standby condemned about 20 copies in 40 s.

**Cause.** That database was taken to hold nothing that matters, but nodes log in to it.

**Fix.** Only the two templates are harmless. The standby waits for the third node.

**Test.** `test_a_bad_page_in_the_database_that_nodes_log_in_to_is_not_harmless` in `tests/replica/test_blank_outcomes.py`, which failed without the fix. It checks only the rule, and runs no copy.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
