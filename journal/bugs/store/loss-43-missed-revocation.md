# LOSS-43: backups dropped a revocation that only the inventory held

A model that was testing 0.4.0 found it.

**How it showed.** A key that was revoked while its page was blank worked again after a restore.

**Cause.** A copy made its inventory anew from the rows.

**Fix.** Backups, records and restores take revocations and endings from whichever of the row and its entry has them.

**Test.** `test_a_revocation_that_missed_its_row_is_restored` in tests/store/test_later_outcomes.py.
