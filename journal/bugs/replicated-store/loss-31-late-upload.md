# LOSS-31: a late upload or a 404 cut the off-site log

**Found by** a model that tested 988ffa1c against MinIO behind a relay. Another saw the 404's form in 2 of 104 restores.

**How it showed.** A restore lacked 96 of 102 drafts, and exited with 0.

**Cause.** A longer part replaced a shorter one of the same name, and pgBackRest's own retry could put the shorter back. A restore found each part by the length of the last, and took a missing name for the end.

**Fix.** A part's name has both its ends, so no name gets two contents. A restore lists the parts, covers the file with the longest, and fails if any listed byte is out of reach. Names of 0.4.0 are still read.

**Tests.** `test_uploads_that_land_late_cut_nothing_and_a_missing_part_is_refused`, and `test_what_a_release_shipped_is_restored_and_then_continued` for the old names.

**Cost.** One more request each 2 s removes a shorter part. The last 30 stay, for a restore that has just listed them. 0.4.0 cannot read the new names.
