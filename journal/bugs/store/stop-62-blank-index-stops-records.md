# STOP-62: a blank page of an index stopped every record of removals

A model that was testing the fixes to backups found it.

**How it showed.** A malformed SQLite store could not be restored with its keys.

**Cause.** The read that should avoid the index still used it where it covered the columns.

**Fix.** That read also names a column that the index lacks.

**Test.** `test_a_blank_index_stops_no_record_of_removals` in tests/store/test_bad_page_spares_others.py.
