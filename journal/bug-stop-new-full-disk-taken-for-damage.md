# A full disk was taken for damage

**Found by** a tester of the store's fixes, a model, on three real nodes whose disks filled.

**How it showed.** About a minute later the sound primary logged that its database was damaged, and afterwards copied it.

**Cause.** A login must sometimes rewrite PostgreSQL's cache of its catalogue. On a full disk that fails as `could not write init file`, with the code that also stands for corruption.

**Fix.** That message is an interruption, both for the check of the pages and for the examination of a database that does not open.

**Test.** `test_a_login_that_a_full_disk_refuses_shows_no_damage` failed without the fix.

**Cost.** None.
