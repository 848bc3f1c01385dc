# LOSS-49: a bad block of log was archived, and the status stayed clean

**Found by** a model that attacked the fixes of LOSS-31 to 34.

**How it showed.** One block of the primary's current file went bad after it had been shipped. A later restore had 1 of 11,004 users.

**Cause.** The whole file was read again when it was full, and took the place of its sound parts. pgBackRest's checksum then covered the bad bytes.

**Fix.** `pg_waldump` checks each file and part before any archive gets it. A bad one counts as missing, so it comes from a standby's archive, or a new backup goes on after it.
The record that spans two files is not checked, nor a block that goes bad between the check and the copy.

**Test.** `test_a_bad_block_in_the_primarys_log_reaches_no_archive`.

**Cost.** Each file is read twice, and each round starts one more process.
