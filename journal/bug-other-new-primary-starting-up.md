# A test once found the store's primary starting up

**Found by** a run of all tests, on a machine with about three times more work than cores.

**How it showed.** `test_a_power_cut_before_the_rewind_is_no_damage` had seen a healthy store and some commits. Before its own fault, it could not log in to the primary: "the database system is starting up".

**Cause.** Not traced, since the nodes' logs were gone. A needless failover, which the manual allows on an overloaded machine, would fit.

**Fix.** None. The test is unchanged, and a test of the store that fails now shows the nodes' logs.

**Tried.** Six runs of it, each after the test before it, beside 60 busy loops on 32 cores: all passed. So did two with a wait of 2 and 5 s before that login.
