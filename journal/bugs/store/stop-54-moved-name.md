# STOP-54: a failover behind one name was never followed

**Found by** a model, testing real servers. The former primary lived on, unable to commit, and requests got 503 for as long as it watched.

**Cause.** The search for a primary dialled once, and then polled that connection for ever.

**Fix.** On your own PostgreSQL the search dials again every second. The replicated store's keeps its connections, by which standbys learn that clients lack a primary.

**Test.** `test_a_search_finds_the_primary_that_a_name_has_come_to_stand_for` fails at 988ffa1c.

**Cost.** One connection a second to each host, while a search lasts.
