# LEAK-73: two blank pages dropped a sibling's Hide

**Found by** a model that attacked LEAK-70's fix.

**How it showed.** With both a family's row and its reference lost, a continuation got 201, and the firms got the term.

**Cause.** The inventory listed the family, but the read left it out, as it does a deleted one.

**Fix.** A family that was not read is looked up again. If it is still listed, the request gets 503.

**Test.** `test_a_siblings_hide_that_only_the_inventory_lists_refuses_the_request`. With the second look removed, it was seen to fail: the session started.
