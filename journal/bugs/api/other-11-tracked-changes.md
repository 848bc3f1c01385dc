# OTHER-11: `--revise --docx` saved no tracked changes

**Found by** the leads tester, a model.

**How it showed.** The file had none, and the page's export of the same session had three.

**Cause.** The command never asked for them.

**Fix.** It always does, which changes nothing for a session that is no revision.

**Test.** `test_a_revision_is_saved_with_tracked_changes` in `tests/client/test_commands.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
