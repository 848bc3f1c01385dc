# STOP-18: a steady reader was cut off

**Found by** the clients tester, a model.

**How it showed.** A reader of ten events a second lost its stream after a tenth of the text.

**Cause.** The 60 s were for a whole write, which can be 210 KB. And a client's own system buffers about 130 KB, so a reader of 2 KB a second shows the gateway no progress for over 60 s.

**Fix.** The limit runs only while the connection takes nothing, and is 180 s.

**Test.** `test_a_reader_that_keeps_reading_is_not_cut_during_one_long_write` in `tests/gateway/test_endurance.py`, which failed without the fix.

**Cost.** A reader who stops is cut after 180 s, not 60. One who reads under 1 KB a second from far behind can still look stopped, and must resume.

**Tried and dropped.** Counting progress with the limit at 60 s left the tester's script as it was. Watching the kernel's acknowledgements, or smaller segments, does not help: on loopback the window still stayed shut for 100 to 125 KB of reading.
