# LEAK-63: a request under way misses a Hide in a branch of its family

**Found by** a model that attacked LEAK-57's fix. **Open.**

**How it showed.** While a long continuation with no matter was searched for names, she hid a term in a sibling that had released a name. The long one was saved 4 s later, and a firm read the term.

**Cause.** Its write checks the revisions of the scopes that it refers to, and not those of their kin.

**Not tried yet.** The write needs a guard that no scope with its stems has changed since it was read, and `Context.agrees_with` must then have it masked again.

**Test.** `test_a_request_under_way_heeds_a_hide_in_a_branch` is expected to fail.
