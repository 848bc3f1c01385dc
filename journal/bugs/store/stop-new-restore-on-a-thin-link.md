# A restore or move over a thin link never finished

**Found by** the operator tester, a model.

**How it showed.** With 200 long prompts and 5 Mbit/s to PostgreSQL, every run timed out at the same write.

**Cause.** Writes were limited in rows, not in bytes, and each has 15 s.

**Fix.** `store/copying.py` cuts the writes of sessions and of every other table at 500 kB. A session still goes with its pages in one transaction.

**Test.** `test_no_write_of_a_restore_or_move_is_too_large_for_a_thin_link` in `tests/store/test_restores.py`.

**Cost.** More transactions where prompts are long. A single row still has only 15 s, as when a node first wrote it.

**Tried and dropped.** Nothing else was tried.
