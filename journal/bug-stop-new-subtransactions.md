# A power cut amid many subtransactions leaves the store down

**Found by** a tester of the store's disks, a model. **Not fixed.**

**How it showed.** An outside SQL client had over 64 subtransactions open at the last checkpoint when all three nodes lost power. No primary was chosen. enbanc itself makes none in PostgreSQL.

**Cause.** The checkpoint's list of running transactions has overflowed, and a standby then lets nobody in until its primary logs a complete one.
The former primary recovers as a standby that follows nobody, so it waits for ever, and the election needs its vote.

**Fix.** None was tried, for lack of time. The node would have to vote, and be promoted, without a login, and so without the check of its pages.
Recovering it as a primary would lengthen its log, which the election cannot allow. The manual states the limit, and a way out that worked in one trial: the former primary starts with an empty folder.
By reading, that does not help if a standby restarts from the same checkpoint.

**Test.** `tests/replica/test_subtransactions.py` passes with 64 savepoints, and is an expected failure with 70.
