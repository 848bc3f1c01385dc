# STOP-84: a sound heir condemned itself after its primary's catalogue went blank

**Found by** a model that attacked [the fix of LOSS-57](loss-57-reused-catalogue-page.md) on real nodes.

**How it showed.** The primary's own check found a blank page of `pg_attribute` that a client had read. Its heir then condemned itself too, and the store stayed down.

**Cause.** Nodes that start together check together. The heir's check was under way as it was promoted, and so met the dead marks before it had rebuilt its indexes.

**Fix.** A finding of a check that began on a standby is dropped if the node has claimed office since. The check is then repeated, after the rebuilding.

**Test.** `test_a_check_that_a_promotion_overtakes_is_repeated_with_mended_indexes`. The tester's script, which had failed one time in three, passed three times.

**Cost.** A damaged standby that wins just then stays in office for one more check.
