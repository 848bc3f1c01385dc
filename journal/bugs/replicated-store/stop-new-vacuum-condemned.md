# A standby that crashed just after a vacuum was taken for damaged

**Found by** a model, reading [the check for missing files of `pg_xact`](loss-new-outcomes-unchecked.md).

**How it showed.** On three real nodes, a vacuum removed `pg_xact/0000` and the power failed. A standby whose replay was held before that vacuum was condemned, and copied the database.

**Cause.** Replay removes the file without moving the place at which the database next opens. So after a crash the file is gone, while the catalogue still says that it is needed.

**Fix.** If a check began before replay had reached the end of the node's own log, its finding condemns nobody. The node counts as unchecked, and is checked again once replay is there.

**Test.** `test_a_standby_that_has_yet_to_replay_a_vacuum_again_is_sound` failed without it.

**Cost.** Real damage that is found so early takes one more check. A sound node starts as fast as before.

**Tried and failed.** Nothing.
