# LOSS-38: one bad bit in SQLite's log silently undid commits

A model that was testing 0.4.0 found it.

**How it showed.** After a crash, a confirmed draft was gone, a deleted one was back and a revoked key worked. The check exited with 0.

**Cause.** SQLite takes a bad frame for the log's end. What is left is a valid earlier state.

**Fix.** Each commit raises a count in the file's header, and then writes it to the lock file. Every process refuses a file that is behind its lock file.

**Test.** `test_a_sqlite_store_that_has_lost_commits_does_not_open` in tests/store/test_damaged_stores.py.

**Cost.** One more page in each commit. The lock file is not flushed, so after a loss of power it may not know of the last seconds.

**A row with its entry.** Two blank pages can take both. A session also has a search entry and tokens, so the check and every backup look for those that belong to no session, entry or tombstone. A repair takes the session from a copy in which it had ended. `test_a_session_that_is_lost_with_its_entry_is_missed` shows it.

**A result file** knows its count of lines, so one that has fewer is refused. It was served short with 200. The test is `test_a_result_file_that_has_lost_lines_with_their_entries_is_not_served`. The check does not count them.

**Still open.** Its id gets 404 until the repair, since nothing that is left has the id. Other rows have no third witness. A second inventory was rejected on paper: a deletion that missed a blank page would leave its witness, and a repair would bring deleted text back. A count of rows would make every write of PostgreSQL wait for one row.
