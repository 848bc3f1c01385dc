# WRONG-77: a failing bucket was reported as an archive that lacks the moment

**Found by** a tester, a model. While the bucket answered 503, `store restore --at` said that the log did not reach a moment which it had.

**Cause.** PostgreSQL gives one message for the log's end and for a file that it could not fetch.

**Fix.** The error names both causes, and says to try again. It does not tell them apart.

**Test.** `test_a_folder_catches_up_and_a_restore_passes_no_hole_in_silence` requires the advice.
