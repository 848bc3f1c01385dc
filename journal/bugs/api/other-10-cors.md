# OTHER-10: a listed site could not list or delete sessions

**Found by** the clients tester, a model.

**How it showed.** Three preflights got 403.

**Cause.** aiohttp makes a second resource for a path whose methods are not registered in a row, and only the first one's preflight is reached.

**Fix.** A path's first resource gets all of its methods.

**Test.** `test_a_listed_site_may_use_every_method_of_every_users_route` in `tests/gateway/test_endurance.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
