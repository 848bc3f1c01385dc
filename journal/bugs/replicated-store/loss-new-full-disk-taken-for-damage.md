# A full disk was taken for damage

**Found by** a tester of the store's fixes, a model, on three real nodes whose disks filled.

**How it showed.** About a minute later the sound primary logged that its database was damaged, and afterwards copied it. With all three condemned at once, the store stayed down after space was freed. With the primary condemned, a power cut and one old disk, a confirmed key was lost.

**Cause.** A login must sometimes rewrite PostgreSQL's cache of its catalogue. On a full disk that fails as `could not write init file`, with the code that also stands for corruption.

**Fix.** That message is an interruption, both for the check of the pages and for the examination of a database that does not open. Nor does any other finding count while the disk takes no writes: it must recur afterwards.

**Test.** `test_a_login_that_a_full_disk_refuses_shows_no_damage` and `test_what_is_found_on_a_full_disk_must_recur_once_it_has_room` failed without the fix.

**Cost.** Real damage on a full disk is acted on only once there is room.
