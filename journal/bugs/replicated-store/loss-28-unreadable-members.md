# LOSS-28: an unreadable record of members founded a second store

**Found by** a model, testing real nodes. A standby whose `members.json` read as zeros was started at a wrong address beside two empty nodes. Both stores then confirmed writes.

**Cause.** A record that could not be read was taken for one that the operator had deleted.

**Fix.** Such a node takes no seat until it hears one that is in service under the same members, or has them on its disk. The status says why it waits.

**Test.** `test_a_disk_whose_record_is_unreadable_founds_no_store_and_rejoins_its_own`.

**Cost.** If every surviving record is unreadable, the operator must delete them.

**A copy of a disk** counted as that disk, so starting one at new addresses with a real one founded a second store. Before they move, nodes now ask the addresses that their disks came from.
While a disk answers there under other members, nothing moves, and the status says why. The test is `test_a_copy_of_a_disk_does_not_help_to_move_the_store`. A move waits up to 3 s for silent addresses.

**Open.** If the original is stopped or cut off just then, the copy still counts, which `test_a_copy_of_a_silent_disk_does_not_help_to_move_the_store` shows. No rule can tell:
the new nodes then read and hear exactly what they would after a proper move, in which `data_dir` is copied and the old machine is switched off.
Waiting for every former disk would stop one copy but not two, and a store with a dead machine could not move. Telling a copy by its files' inodes would miss a snapshot of a machine, and refuse the proper move too.
Only the operator knows that the original will stay off, and the manual asks just that of her. A record that has vanished still counts as deleted.
