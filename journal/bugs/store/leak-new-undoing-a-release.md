# A refused release stayed if she deleted its session

**Found by** the masking tester, a model.

**How it showed.** A request with a release was written, and got 504. She deleted the stray session at another gateway before the first had the store again. The release stayed, and the matter's next draft sent her hidden term.

**Cause.** The clean-up undid a release only while its session existed.

**Fix.** It does so if the session was ever made, which its tombstone's number shows, and the matter still has a session.

**Test.** `test_a_refused_release_is_undone_though_its_session_was_deleted` in `tests/store/test_terms.py`, which failed without the fix.

**Cost.** One more transaction in such a clean-up.

The clean-up has since become simpler: see [bug-other-new-release-rows.md](other-new-release-rows.md).
