# LOSS-64: a missing off-site history let old disks take writes

**Found by** a tester, a model, who attacked the fix of LOSS-61.

**How it showed.** Three nodes went back to old disks, and the off-site place lacked its newest `.history`. Writes were allowed under a clean status, and a later restore failed or lacked a confirmed key.

**Cause.** The newest history that was listed stood for the archive's timeline, though the place had log of a higher one.

**Fix.** The highest timeline of any file counts. If its history is missing, that is a damaged history, so writes stay stopped and the status says why.

**Test.** `test_old_disks_stay_stopped_though_the_newest_history_is_missing`.

**Cost and limit.** Nothing puts the file back, since the old disks never had it. The tester's script now sees no write confirmed, but still exits with 1, because a restore of that place's end is refused with "the history of its last timeline is missing or damaged". Rebuilding a history from the log was not tried. [The file now has a copy](../../offsite-single-objects.md).
