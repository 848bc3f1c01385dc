# A damaged standby forgot at a restart that the other disks were old

**Found by** a model, reading [the fix that made it hold an election back](loss-new-recycled-log-condemned.md).

**How it showed.** On three real nodes, a standby was found damaged and both others came back with old disks. It held the election back, and its log advised a repair and a restart.
After a restart, an old disk was elected, and the damaged node began to copy it. That disk was from before a confirmed write.

**Cause.** How far the standby had replayed was only in its memory.

**Fix.** When its database is found damaged, and again once that has stopped, the node makes an empty file `followed-TIMELINE-LSN` in `data_dir`. It reads the highest at a start, and removes them when a copy replaces the database.
The rule of the election is unchanged, and the model of elections already kept the place across restarts: a primary had flushed all of it, so one fault never holds anything back. 0.2.0 ignores the file.
The advice now begins with bringing the other disk back.

**Test.** The restarted case of `test_an_old_disk_does_not_win_over_what_a_damaged_standby_had_replayed` failed without it.

**Cost.** A restart no longer gives those commits up. Emptying the damaged node's `data_dir` does.

**Considered and not built.** Writing the place all the time, for damage that is found only after a power cut. That would add writes to every standby, slow ones included, for two bad disks at once, which is beyond the promise.

**Left.** A disk that takes not even a file's name forgets the place, and the node logs so.
