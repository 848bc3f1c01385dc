# LOSS-32: the status was clean though a restore would fail

**Found by** a model that tested 988ffa1c.

**How it showed.** After one bad bit on the primary's disk, or a bucket's rule that removed the timeline's history, `store status` exited with 0 and the restore failed.

**Cause.** The status said that uploads had succeeded. Nothing read pgBackRest's mark on a damaged backup, or looked at the place again.

**Fix.** Every 20 s the primary lists the place and draws up the restore's plan. It ships again what is missing, and counts only undamaged backups whose log is unbroken. The history is written again with each backup.
A marked backup condemns the disk that it was taken from, as a bad checksum in a copy does, so the next primary takes a sound one. A restore tries marked backups last, and takes an older one after any failure.

**Tests.** `test_files_that_vanish_off_site_are_shipped_again`, `test_a_backup_of_a_bad_page_is_not_used_and_its_disk_is_replaced`, `test_an_unsound_backup_replaces_none_and_goes_unless_it_alone_spans_a_gap`.

**Both first scripts no longer reach their verdict, and passed as adapted copies.** One waits for a jump of the date to expire a backup, which LOSS-33's fix prevents. Its copy waits for the new backup, and then removes all the older files.
The other waits for a clean status while the replaced node runs on a faked date. Its Patroni then keeps starting a second PostgreSQL, and the node stays "catching up". The copy puts that node's date right once the backup is marked.

**Cost.** A listing each 20 s. A file that vanishes is missed for up to that long. A marked backup costs a failover.
