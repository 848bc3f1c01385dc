# LOSS-54: a damaged history of timelines spoiled an archive unseen

**Found by** a tester, a model. With one bit flipped in the off-site `.history` file, the status stayed clean and a restore failed.

**Cause.** pgBackRest has no checksum of that file, and the audit only looked for its name.

**Fix.** Each audit off site, and each survey of a node's archive, reads it back and replaces it if it differs from what the node first read of its own.
A new primary that descends from a garbled history goes on, and ships its own. A restore names the damage.

**Tests.** `test_files_that_vanish_off_site_are_shipped_again` and `test_what_a_release_shipped_is_restored_and_then_continued` now damage that file.

**Cost.** One small read off site every 20 s. Like any file that rots after the last node is lost, it then fails the restore.
