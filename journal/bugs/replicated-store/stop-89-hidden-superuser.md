# STOP-89: a blank page of the primary's roles locked everybody out of every node

**Found by** a model, as a lead from [LOSS-57](loss-57-reused-catalogue-page.md). Another reproduced it on real nodes.

**How it showed.** The page of `pg_authid` was zeroed on the primary, and pushed out of its cache. That node stayed in office, and refused every login. If it was killed, its heir refused them too, and the store stayed down.
After a blank page of long values (TOAST), the heir gave errors for them until a repair had run.

**Causes.** The check took `role "postgres" does not exist` for an interruption. A read had marked the role's links as dead, which the heir heeds. It needs that role to rebuild the index, and even to learn that it is primary.
A new primary's check of the store's indexes left out those of long values.

**Fix.** That refusal is damage. While a new primary rebuilds indexes of the catalogue, its whole server does without them. It also begins if it has won and cannot read its PostgreSQL. The indexes of long values are checked with the others.

**Tests.** `test_the_next_primary_finds_roles_and_long_values_whose_blank_pages_were_read` and `test_a_database_that_has_lost_its_superuser_is_damaged`. A blank `pg_database`, and a primary that is left running, were tried by hand.

**Cost.** A new primary reads the long values once more, while it serves.

**Tried and failed.** Setting `ignore_system_indexes` for one connection comes too late: the login has already looked its role up, and remembers that it is no superuser.
