# LEAK-53: a restore forgot an old Hide with no notice

A model that was testing the fixes to backups found it.

**How it showed.** She had since deleted the matter's older drafts, so the restore erased the matter.

**Cause.** Only a new choice counted as a sign of loss.

**Fix.** A restore with a record of removals notes every user: see [LEAK-23](leak-23-forgotten-hides.md).

**Test.** `test_she_is_told_of_a_matter_that_lived_on_only_in_later_drafts` in tests/store/test_later_outcomes.py.
