# LEAK-22: undelete and repair forgot a later Hide

A model that was testing 0.4.0 found it.

**How it showed.** From a backup of 0.3.0, both put back a matter's older Hides with no warning. Undelete also missed a Hide that was made while it asked for confirmation.

**Cause.** Every conversion gives revision 1, so unlike states looked alike. Only `find` looked for later Hides.

**Fix.** A scope's entry holds a digest of its choices, which a repair must match. Undelete compares counts only if the copy was not converted and the store has counted on from it. It looks again for each session, and guards the write with the count that it saw.

**Test.** `test_no_repair_takes_a_converted_copy_for_the_latest`, `test_no_undelete_trusts_the_counts_of_a_converted_copy` and `test_an_undelete_heeds_a_hide_that_came_after_it_looked` in tests/store/test_later_outcomes.py.

**Cost.** Undeleting a whole matter from a backup of 0.3.0 or earlier needs `--forget-later-hides`.
