# LOSS-63: a backup that a migration overtook lacked whole tables

**Found by** a tester, a model, as a lead. A test on a real PostgreSQL then got a backup that succeeded, and had no documents.

**Cause.** To a snapshot from before a migration, a table that it rewrote is empty, while the schema's version is still the old one.

**Fix.** After the copy, the version is read again outside the snapshot. If it has changed the backup begins again. A restore whose `--removals` is such a store fails, and can be run again.

**Test.** `test_a_backup_that_a_migration_overtakes_lacks_nothing`. It places the migration by a hook.
