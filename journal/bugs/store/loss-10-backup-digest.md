# LOSS-10: a damaged backup restored without complaint

**Found by** the review tester, a model.

**How it showed.** One flipped bit changed a committed word, or ended a node at every start.

**Cause.** A backup had no checksum.

**Fix.** A backup holds a SHA-256 digest of all its rows, and a flag in its header that says so (`store/seal.py`). A restore checks the digest and SQLite's own integrity first, for the removals too. Older backups get the second check only, and the command says so.

**Test.** `test_one_wrong_bit_is_found_before_anything_is_restored` in `tests/store/test_restores.py`, which failed without the fix.

**Cost.** One more pass over the file, when it is written and when it is restored. A wrong word in a backup from before 0.3.0 cannot be found: the file holds each text once, so one with a changed word is the very file that a store with that word would have given. That is a limit, stated in the manual.

**Tried and dropped.** Considered and not built: a digest of the file's bytes. A `VACUUM`, or an earlier release that opens the file by mistake, would have spoilt a sound backup.
