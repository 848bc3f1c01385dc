# OTHER-38: `undelete --expired` found nothing after a restore

A model that was testing 0.4.0 found it.

**How it showed.** What retention had deleted since the backup looked like the users' own deletions.

**Cause.** Records lacked `expiries`.

**Fix.** They hold it.

**Test.** `test_a_record_knows_what_expired` in tests/store/test_later_outcomes.py.
