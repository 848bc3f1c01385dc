# Matching a file with many published precedents could fail or stall

**Found by.** a tester of the readers' fixes, a model.

**How it showed.** `--precedent` exited with 1 when a similar precedent was withdrawn while it ran. With 700 long, nearly equal precedents, an upload held its gateway for up to 3.6 s.

**Cause.** The command fetches each precedent that starts alike, and took a 404 for an error. The shared start was found one character at a time, in Python.

**Fix.** A withdrawn precedent is passed over. The start is compared a line at a time, from the longest match so far.

**Test.** `test_a_precedent_that_is_withdrawn_as_the_command_reads_it_is_passed_over`, which failed without the fix. The stall has only the tester's script, since it is a matter of speed.

**Cost.** The command still makes one request for each precedent that starts alike: 4.9 s for 1,500.

**Tried and failed.** Nothing.
