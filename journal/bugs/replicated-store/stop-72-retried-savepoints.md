# STOP-72: a program that retried its savepoints at once still kept the store down

**Found by** a tester of [STOP-35's fix](stop-35-bounded-stop.md), a model. The program was ended 17 times, and after a power cut no node opened.

**Cause.** The primary ended the transaction and then took a checkpoint, which met the retry.

**Fix.** It keeps ending other programs' writing transactions while checkpoints run, until one has a complete list. It tries 20 at each look.

**Test.** `test_another_programs_savepoints_are_ended_before_they_outlast_the_log`.

**Cost.** Those programs cannot write during these checkpoints.
