# LOSS-61: a damaged off-site history let old disks take writes again

**Found by** a model, by reading. Another reproduced it on real nodes.

**How it showed.** Old disks had begun the archive's timeline anew, and were stopped. The archive's `.history` then rotted, and they failed over. Their new primary confirmed writes, as in [LOSS-56](loss-56-stopped-store-resumes.md).

**Cause.** A damaged history counts as one with no forks or marks, so that it cannot keep a sound store waiting. Any later timeline then passed for its descendant.

**Fix.** That holds only if writes were allowed when the primary took office. Disks on a twin timeline have always been stopped, so they now stay stopped, and the status says why.

**Test.** The last case of `test_old_disks_leave_an_archive_that_has_more_alone` confirms a write without it.

**Cost.** If that file is damaged, and a primary that began after a power cut is lost before it has read the archive, the store waits for a new place.
