# A restore forgot terms that were hidden before the time that it printed

**Found by** the operator tester, a model.

**How it showed.** With the old store as `--removals`, the command said that only terms hidden after that store's last change might be forgotten. A matter that began after the backup lost an earlier Hide, and the name went to the firms.

**Cause.** A matter's terms go with its last session, and a restore loses the sessions after the backup. The printed time allowed for neither.

**Fix.** The time is always the backup's. The command also says that a matter with no draft left has forgotten all its terms, which covers one whose older sessions were deleted since. The terms are still erased.

**Test.** `test_a_restore_owns_up_to_the_terms_of_matters_that_it_loses` in `tests/store/test_restores.py`.

**Cost.** Lawyers may check terms that were kept.

**Tried and dropped.** Considered and not built: keeping the terms of a matter with no session. Nobody could see or delete them, and retention would never erase them.
