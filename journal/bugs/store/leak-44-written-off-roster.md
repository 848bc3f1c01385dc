# LEAK-44: writing off the current roster seated a removed firm

A model that was testing 0.4.0 found it.

**How it showed.** The roster before it became current, and that firm got every prompt.

**Cause.** The current roster is the latest adopted one that is left.

**Fix.** After such a write-off no roster is current, and the lost one's open sessions end.

**Test.** `test_writing_off_the_current_roster_seats_no_earlier_one` in tests/store/test_damaged_stores.py.

**Cost.** The operator must add a roster, and give the firms' weights again.
