# A restore undid `status --forget` and `--trust`

**Found by** the backup tester, a model.

**How it showed.** A server's cap that was forgotten after the backup came back, though `--removals` knew better.

**Cause.** A restore only added and changed documents. Caps and disputes are the first that are ever deleted.

**Fix.** It deletes the documents that `--removals` lacks, if that went on from all that the backup holds.

**Test.** `test_a_server_that_was_forgotten_or_trusted_stays_so` in `tests/store/test_restores.py`. It failed without the fix.

**Cost.** None that was seen. **Tried and dropped.** Nothing else was tried.
