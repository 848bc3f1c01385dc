# LOSS-59: a node keeps a rival timeline's log in its archive

**Found by** a model that attacked the fixes for LOSS-55 and 56 on real nodes.

**How it showed.** A disk returned after old disks had begun a timeline of the same number. A restore from that node's archive then failed, while the status was clean. The other two archives restored.

**Cause.** The archive keeps the abandoned timeline's log, under names that the new one uses too.

**Open:** no fix has been tried.

**Test.** `test_the_archive_of_a_disk_from_a_twin_timeline_restores_the_store` is expected to fail.
