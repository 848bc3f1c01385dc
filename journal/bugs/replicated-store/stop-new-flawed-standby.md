# A standby with a bad page kept a half-working primary in office

**Found by** a model, as a lead.

**How it showed.** By reading: with a bad page on one standby, a primary whose disk is full or stuck was never replaced.

**Cause.** It takes both standbys, and one that ails does not complain. But a node sheds a bad page only under a sound primary, so each waited for the other.

**Fix.** Its own bad page silences a standby only if the primary's disk is damaged too. Otherwise two such nodes could replace each other for ever.

**Test.** `test_a_standby_with_a_bad_page_helps_to_replace_a_primary_with_worse` in `tests/replica/test_fitness.py` failed without the fix. It uses stand-ins for the other nodes.

**Cost.** None. The node still lets a fit one win where that is safe.

**Tried and dropped.** Nothing else was tried.
