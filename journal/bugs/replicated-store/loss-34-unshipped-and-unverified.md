# LOSS-34: a store confirmed what it could never ship, and no archive was verified

**Found by** a model that read 988ffa1c and its journal.

**How it showed.** A store that was restored with the old `offsite`, or went on from old disks, served with only a line in its status. A rotten file was found by the restore that needed it.

**Cause.** Shipping waits for nothing and nothing waits for it, and no archive was ever read back.

**Fix.** A restore refuses a store whose place holds another's history. A primary that finds the archive ahead of it makes the store's role read-only, until the place is changed.
Each archive is read back by `pgbackrest verify` as often as backups are taken. A bad backup then counts as damaged and a bad file of log as missing, and the rules for those replace them.

**Tests.** `test_files_that_rot_are_found_before_they_are_needed`. `test_old_disks_leave_an_archive_that_has_more_alone` and `test_a_bucket_has_all_but_the_last_seconds_after_an_outage_and_a_failover` now also require the refusals.

**Old disks still confirmed commits until their primary had read the archive.** A primary that won without a quorum of proven votes now makes the role read-only before it admits any standby, and lifts that once it has read the place.
The setting is in the log, so a failover meanwhile inherits it. A new database is exempt. The test is `test_old_disks_confirm_nothing_before_the_archive_has_been_read`.
A tester then found that a stopped store still answered reads, even of writes that it had never confirmed, since a read-only role may run the barrier. The barrier now fails there.
Waiting for the place after every election was not built, since each failover would depend on it.

**Cost.** Each archive is read once a day, the off-site one over its link. After a power cut the store waits for that place, and the status says so.
