# A sound standby was restarted for holding up its own replay

**Found by** a tester of the store's fixes, a model, in a node's log at a load of 120.

**Cause.** PostgreSQL ends a connection that holds up replay. The check of the pages counted each lost connection as a crash, and after three the database is stopped and examined.

**Fix.** A connection that the server ended for such a conflict is not counted.

**Test.** `test_a_check_that_replay_ousts_is_no_crash` provokes a real conflict, and failed without it.

**Cost.** None.
