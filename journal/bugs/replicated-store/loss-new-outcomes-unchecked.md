# Two kinds of damage got round the check of `pg_xact`

**Found by** a tester of [that check](loss-new-blank-outcomes.md), a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A standby lost its newest file of outcomes, passed every check and was elected. 22 of 23 keys were gone, and a revoked one worked. | Missing files were skipped, since a vacuum removes old ones. But replay takes a missing file for a blank one, and the next seal agreed with that. | A missing file counts as blank, unless it lies wholly before the oldest transaction that any database still needs. |
| In an upgraded store, a blank sector covered the transaction that made the extensions. The standby took its database for 0.2.0's and checked nothing. Once elected, it sent bad catalogue pages to both others. | Whether to check was read from a catalogue, whose rows depend on the very record that is to be checked. | The seal says where in the log the checks began. From there on, a database without `pg_walinspect` is damaged. The record is also checked before `pageinspect` is looked for or made. |

**Test.** In `tests/replica/test_blank_outcomes.py`, `test_a_standby_that_lost_its_newest_file_of_outcomes_is_condemned` uses real nodes, and
`test_damage_that_hides_an_extension_does_not_end_the_check` a real standby, from which the extension's row is withheld.
All three cases failed without the fix. `test_only_files_that_a_vacuum_removes_may_be_missing` covers several files, removed ones and wraparound, with a stand-in for PostgreSQL. All three failed with the two fixes taken out.

**Cost.** Two small queries for each check. A superuser who drops `pg_walinspect` makes every node count as damaged.

**Tried and dropped.** These were considered and not built. The control file's oldest transaction lags a vacuum's removal of files, so it would condemn sound nodes.
So would taking any seal as proof of the extension: a restarted standby can let clients in before it has replayed as far as it once had.

**Left open.** A node with no seal yet still cannot tell a hidden extension from none. The first fix also [condemned a standby that crashed just after a vacuum](stop-new-vacuum-condemned.md).
The tester also read that any error in reading the log since the seal makes a node trust its record, so damage to both goes unnoticed. That was [shown and mended later](loss-new-blank-outcomes.md), but for a node that has no seal or is far past it.
