# LOSS-5: a late write brought a deleted session back

**Found by** the record and store testers, both models.

**How it showed.** A gateway lost the store as it wrote a session. The client repeated the request elsewhere and deleted the session. The first gateway's repeat brought it back, and no deletion worked on it again.

**Cause.** The INSERT ignored tombstones and chose a new id at each attempt. Erasing was a trigger on a tombstone that already existed, and `delete` took the old tombstone for success.

**Fix.** A request's session has one id, and the INSERT refuses an id with a tombstone. A tombstone keeps the digest of the idempotency key, and a request counts those when it comes: its write is refused if there are more. So the key is free after a deletion, but not for a request from before it. Making and deleting take one lock, since on PostgreSQL neither would see the other's uncommitted row. The migration erases sessions that had come back.

**Test.** `test_a_late_write_does_not_bring_a_deleted_session_back` in `tests/gateway/test_late_writes.py`, which failed without the fix. `test_a_write_that_races_its_own_undoing_leaves_nothing` in `tests/store/test_terms.py` runs on both databases. The record tester's script cuts the link at the answer to the INSERT, which is now inside a transaction and so is undone; that script can no longer reach its case. With the cut moved to the answer to COMMIT, it reaches the case and shows no bug. A second model checked that copy: only its relay differs, and with the tombstone's check taken out it shows the bug, after a short cut and a long one.

**Cost.** Making a session is a transaction: a few more round trips on PostgreSQL, and it no longer shares a connection when a standby is slow. A request with an idempotency key reads the store once more. Not measured.

**Tried and dropped.** An id derived from the key was considered. Two gateways could then not tell which of them had made the session.
