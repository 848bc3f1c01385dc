# A test once found the store's primary starting up

**Found by** a run of all tests, on a machine with about three times more work than cores.

**How it showed.** `test_a_power_cut_before_the_rewind_is_no_damage` had seen a healthy store and some commits. Before its own fault, it could not log in to the primary: "the database system is starting up".

**Cause.** The test remembered the primary from before it set up its load, though the manual allows a needless failover on an overloaded machine. With one failover injected there, it failed with the same error at the same login.
That run's own logs were gone, so its failover was not seen.

**Fix.** The tests' `diverge` and `depose` look the primary up as they strike, and again if it has just gone. Other tests of the store take the roles after their load has started. No limit or assertion changed.
A failover in the shorter time between a look-up and its fault can still fail some of them.

**Test.** With the same failover injected, the new test passed.

**Tried.** Nothing brought on a needless failover by itself: neither six runs beside 60 busy loops on 32 cores, nor 62 starts of the load on two cores with eight busy loops.
