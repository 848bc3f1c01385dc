# A seal that the disk could not read kept a node out for good

**Found by** a tester of the store's fixes, a model.

**How it showed.** Reading `enbanc_outcomes` on one standby gave an I/O error. The node restarted PostgreSQL again and again, and after a power cut the store elected nobody.

**Cause.** The check took every `OSError` for a lost connection.

**Fix.** An I/O error in reading either seal, or a file of `pg_xact`, is damage, as it is when PostgreSQL meets one. It is told apart where the file is read, since a TLS error can have the same number.

**Test.** `test_a_file_that_the_disk_cannot_read_is_damage` failed without it. With the tester's script the node copied the database in 4 s, and the store came back from the power cut.

**Cost.** Such a node copies the database even if its spare is sound.

**Tried and failed.** Nothing.
