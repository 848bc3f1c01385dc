# LOSS-35: a backup overwrote the only copy of lost rows

A model that was testing 0.4.0 found it.

**How it showed.** After one blank page of `scopes`, `precedents` or a batch's tables, the nightly backup replaced its file, exited with 1 and advised a repair from that file.

**Cause.** The file was replaced before the draft's losses were looked at. The comparison with the old file skipped those tables.

**Fix.** A backup that lacks anything replaces nothing. It goes to `FILE.partial-DATE-ID`.

**Test.** `test_a_backup_that_lacks_a_row_goes_beside_the_one_that_has_it` in tests/store/test_damaged_stores.py, and tests/store/test_every_page.py.

**Cost.** Each run adds a file until the store is repaired. One partial backup may not replace another, since the damage may have grown.
