# STOP-71: a restored batch stood at a failed line that had a Hide

A model that was testing the fix for WRONG-63 found it. No release had it.

**How it showed.** She had deleted the error file after the backup. The restored batch never passed that line, and named no obstacle.

**Cause.** That fix gave the holder of a failed line's Hides the same id in every attempt, so its tombstone barred it.

**Fix.** A holder's id ends in its attempt, as a session's does.

**Test.** `test_a_failed_line_keeps_its_hides_again_though_its_first_holder_was_deleted` in tests/gateway/batches/test_takeovers.py.

**Cost.** A takeover can leave two holders of the same Hides.
