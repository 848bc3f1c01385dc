# LOSS-51: a backup that lacked a file passed the listing

**Found by** a model that attacked LOSS-32's fix.

**How it showed.** With one file of the only off-site backup gone, the status was clean and the restore failed.

**Cause.** The listing looked only for each backup's manifest. The daily reading would have found the rest.

**Fix.** A backup whose listed files are smaller than its record says counts as damaged.

**Test.** `test_files_that_vanish_off_site_are_shipped_again`.

**Cost.** None seen.
