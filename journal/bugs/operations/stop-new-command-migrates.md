# A refused command migrated the store under the last release's nodes

**Found by** a tester of the operator's tools, a model.

**How it showed.** With 0.3.0 installed and 0.2.0 serving, `ca revoke` was refused. Masked drafts then got 500, and no old node could restart.

**Cause.** Opening a store migrated it. `users admin` did the same, and so did `up` before it refused another installation's database.

**Fix.** The two commands refuse a store that has users and an earlier schema. `up` reads the keys without opening the store. Backup, restore and move already left their sources alone.

**Test.** `test_a_refused_command_leaves_a_store_to_the_release_that_serves_it` in `tests/upgrade/test_stores.py`, which failed without the fix. `test_a_release_refuses_a_store_that_today_has_opened` used `users admin` to migrate, and now opens the store as a node does.

**Cost.** Until the first new node has started, these commands must be the old release's. An old store with no user is still migrated, since a new one looks the same while another process creates it.

**Tried and dropped.** Nothing else was tried.
