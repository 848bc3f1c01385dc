# LEAK-43: undelete from an abandoned history forgot a Hide

A model that was testing 0.4.0 found it.

**How it showed.** After a restore, an undelete from a later backup of the old store dropped a Hide that was made in the new one.

**Cause.** A restore gives counts again, and undelete compared them all the same.

**Fix.** `Stamp.counts_on_from` decides whether two states' counts can be compared.

**Test.** `test_no_undelete_trusts_the_counts_of_an_abandoned_history` in tests/store/test_later_outcomes.py.

The script that first showed it was rerun as an adapted copy.
