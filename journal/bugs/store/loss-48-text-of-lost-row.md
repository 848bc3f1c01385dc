# LOSS-48: a backup dropped the sound text of a session whose row was lost

A model that was testing the fixes to backups found it.

**How it showed.** A draft that was open at the nightly backup could not be repaired.

**Cause.** Tokens were copied only with a session's row.

**Fix.** They are copied for listed sessions too.

**Test.** `test_a_rescue_keeps_all_else_of_a_session_whose_row_is_lost` in tests/store/test_later_outcomes.py.
