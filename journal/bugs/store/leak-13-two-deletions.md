# LEAK-13: two deletions at once left a matter's names

**Found by** the record tester, a model.

**How it showed.** On PostgreSQL, the terms stayed when a matter's last two sessions were deleted together.

**Cause.** Each trigger still saw the other's session.

**Fix.** Deleting a session that has a matter takes its user's lock, and so does retention. The migration erases the terms that were left.

**Test.** `test_the_last_two_sessions_erase_their_terms_when_deleted_together` in `tests/store/test_terms.py`. It uses the new interface, so it was not run on the old code. With the user's lock taken out, it failed on PostgreSQL: three terms stayed.

**Cost.** Retention makes one transaction for each user's matters and for each other session, and not one for 200.

**Tried and dropped.** Nothing else was tried.
