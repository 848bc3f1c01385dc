# STOP-36: one bad row stopped everybody

A model that was testing 0.4.0 found it.

**How it showed.** A blank page of `users` killed each coordinator in turn. A lost cap stopped all commits, a blank page of `migrations` every tool, and one unreadable prompt every backup. Gateways' chores failed with no word.

**Cause.** Shared work treated one row's error as its own, or suppressed it.

**Fix.** A refused group of appends is halved, and the session at fault rests for 10 s. SQLite's executor runs a group that met a bad page again, one request at a time. Caps are not proved. A lost version is worked out from the columns, and a repair records it. `backup/reading.py` takes an unreadable row for a lost one. Chores suppress only outages, and their other errors reach the log and the status.

**Test.** `test_an_append_that_meets_damage_holds_up_no_other`, `test_a_lost_cap_hides_no_dispute_and_stops_nothing` and `test_a_lost_version_is_named_and_mended` in tests/store/test_damaged_stores.py; tests/store/test_every_page.py; tests/gateway/test_damaged_chores.py.

**What failed at first.** The resting session kept its place, so with one place nobody else started. An open session now keeps its user's firm, and ends without her row. Also, once SQLite has met a bad page it refuses to release a savepoint or to fill a temporary table. That failed the other reads of a group, and the rest of a backup. tests/store/test_bad_page_spares_others.py shows these.

**Limits.** A session that needs some other lost row still keeps its place. No backup can be taken without a page of SQLite's own schema. PostgreSQL plans no read of a table while the first page of one of its indexes is blank, so that needs a repair or `REINDEX` first.
