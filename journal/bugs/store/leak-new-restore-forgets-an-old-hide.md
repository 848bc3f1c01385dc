# After the upgrade, a restore forgot a Hide that was older than the backup

**Found by** the second backup tester, a model.

**How it showed.** Under 0.2.0 a lawyer hid a term in "Acme", and had a session in "ACME" too. After the upgrade and a backup, she deleted the first session. The live store still hid the term, but a store restored with a record sent it to the firms.

**Cause.** 0.2.0 stored terms under the label as typed, and `give_keys` finds them through a session with that very label. A restore repeats deletions first, so the terms were erased as orphans. So were those in a store that was not upgraded, if it was given as `--removals` and the label's only session was newer than the backup.

**Fix.** `erase_orphans` in `store/copying.py` first moves all such terms to their matter's key, whatever sessions are left.

**Test.** `test_a_restore_keeps_the_terms_of_a_label_whose_matter_has_another_spelling` in `tests/store/test_restores.py`. Both routes failed without the fix, on both databases.

**Cost.** If the session was deleted before the upgrade, 0.2.0 erased its label's terms. A restore of an earlier backup with a record cannot tell that, and keeps them until the matter's last session goes.

**Tried and dropped.** Renaming the rows in place listed a term twice if two labels had it. Calling `give_keys` before the deletions was considered, but misses the second route.
