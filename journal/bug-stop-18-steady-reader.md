# STOP-18: a steady reader was cut off

**Found by** the clients tester, a model.

**How it showed.** A reader of ten events a second lost its stream after a tenth of the text.

**Cause.** The 60 s were for a whole write, which can be 210 KB.

**Fix.** They now run only while the client takes nothing.

**Test.** `test_a_reader_that_keeps_reading_is_not_cut_during_one_long_write` in `tests/gateway/test_endurance.py`, which failed without the fix.

**Cost.** A reader who stops is cut up to a twelfth later.

**Tried and dropped.** Nothing else was tried.
