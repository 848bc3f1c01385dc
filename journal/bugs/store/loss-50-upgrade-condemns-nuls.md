# LOSS-50: the upgrade condemned a sound file that ends in NULs

A model that was testing the fixes to backups found it.

**How it showed.** The file got 503, and no copy could repair it. No release had this.

**Cause.** The fix for LOSS-37 took any long tail of zeros for a blank page.

**Fix.** It does so only for values that cannot end so.

**Test.** `test_an_upgrade_gives_no_checksum_to_a_value_whose_end_is_blank` in tests/store/test_damaged_stores.py.
