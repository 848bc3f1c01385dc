# STOP-40: a stall on a thin link hung a server for good

**Found** by a model that tested the core. A server on 4 Mbit/s stalled for 0.8 s in a rush, and never made another pass.

**Cause.** A window asked for a mark only once a quarter of it was unmarked. A late acknowledgement then shrank it below what was unmarked, which nothing would ever acknowledge.

**Fix.** What is unmarked stays below the window's least size. The rule is in `Window`, so it also covers the coordinators' windows for texts, which had the same hole. The twins' window marks every parcel.

**Test.** `test_a_window_has_room_once_every_mark_is_acknowledged`, which failed without the fix. The first case then passed 27 rushes.

**Cost.** On a quick link, a ping for every 16 kB of answers or 2,048 tokens of text, at most one for each write. It was not timed.
