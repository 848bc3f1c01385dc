# LOSS-28: an unreadable record of members founded a second store

**Found by** a model, testing real nodes. A standby whose `members.json` read as zeros was started at a wrong address beside two empty nodes. Both stores then confirmed writes.

**Cause.** A record that could not be read was taken for one that the operator had deleted.

**Fix.** Such a node takes no seat until it hears one that is in service under the same members, or has them on its disk. The status says why it waits.

**Test.** `test_a_disk_whose_record_is_unreadable_founds_no_store_and_rejoins_its_own`.

**Cost.** If every surviving record is unreadable, the operator must delete them.

**Left.** A copy of a disk still counts as that disk, so starting one at new addresses with a real one founds a second store. The manual forbids that. A record that has vanished still counts as deleted.
