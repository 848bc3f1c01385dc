# LOSS-56: old disks that the off-site archive had stopped took writes after a failover

**Found by** a tester of LOSS-34's fix, a model. The status was then clean, and a restore from that place lacked a commit that had been shipped.

**Cause.** The old disks had begun the archive's own timeline again, at the same place. Their next history passed for a descendant of the archive's, once their log was the longer.

**Fix.** [A timeline's mark](loss-55-twin-timelines.md).

**Test.** `test_old_disks_leave_an_archive_that_has_more_alone` confirms a write without it.
