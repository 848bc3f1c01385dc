# LEAK-53: a restore forgot an old Hide with no notice

A model that was testing the fixes to backups found it.

**How it showed.** She had since deleted the matter's older drafts, so the restore erased the matter.

**Cause.** Only a new choice counted as a sign of loss.

**Fix.** The restore also notes whoever had Hides in a matter that it has erased. A Hide that is later than the record is still unknown: see LEAK-23.

**Test.** `test_she_is_told_of_a_matter_that_lived_on_only_in_later_drafts` in tests/store/test_later_outcomes.py.
