# LEAK-52: restoring a partial backup erased the Hides of lost drafts

A model that was testing the fixes to backups found it.

**How it showed.** After a blank page of `sessions`, a backup, a restore and a repair, the term reached the firms. A new draft could also take a lost one's number.

**Cause.** The restore took a session that is lost but listed for a deleted one.

**Fix.** A listed session keeps its scopes and its number.

**Test.** `test_a_rescue_keeps_all_else_of_a_session_whose_row_is_lost` in tests/store/test_later_outcomes.py.
