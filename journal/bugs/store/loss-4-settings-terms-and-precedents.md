# LOSS-4: a backup replaced the only copy of a setting, term or precedent

**Found by** the model that made backups [compare content](loss-new-backups-compare-content.md), as a gap in that fix.

**How it showed.** A store was put back to a disk image that lacked only a precedent, a withdrawal, a retention period or a used kit, and its next backup replaced the file that had it. So did a restored store that lacked only a term, hidden in a session that was later deleted.

**Cause.** A store in use changes and drops these too, so their lack proved nothing and they were not compared.

**Fix.** Each publication, withdrawal and change of the retention period leaves an empty document with a random name (`Registry.note_change`). Marks are never dropped, so a store that lacks one of the backup's has lost that change, whatever it has done since. Such a store is refused as `--removals` too. Documents that are never deleted are compared by name. Terms need no mark: they change only with a session or a tombstone, which are compared already. Only a restore from an earlier state can have those without the terms, and then the terms themselves are compared, for the matters that the store still has.

**Test.** `test_a_stale_store_replaces_no_backup_for_the_sake_of_one_setting_or_precedent` and `test_a_restored_store_replaces_no_backup_with_a_term_that_it_lacks` in `tests/store/test_restores.py`, which failed without the fix. `test_a_store_that_changes_and_drops_things_itself_replaces_its_backups` guards against false alarms.

**Cost.** One more write and one small row for each such change. No change of schema. Changes that an earlier release made have no mark. Nor has the undoing of a refused release whose session its user had already deleted. A store that was restored from an earlier state cannot tell a term that it lost from one that was released since, and refuses to replace the later file in both cases.

**Tried and dropped.** Considered and not built: a counter, which a stale store overtakes; and triggers, which would also fire while a backup is copied.
