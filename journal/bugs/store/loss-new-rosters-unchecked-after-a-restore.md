# The first backup after a restore or move compared no roster or tokenizer

**Found by** a tester, a model, from reading.

**How it showed.** In a test, a roster or tokenizer was changed or lost in a restored or moved store. Its next backup replaced the sound file.

**Cause.** [The comparison](loss-new-backup-of-a-damaged-store.md) was by bytes, and another release may write the same roster otherwise, so it was skipped.

**Fix.** Rosters whose bytes differ are compared by value. Tokenizers are always compared, though a restored store may lack one that no roster names.

**Test.** `test_the_first_backup_of_a_new_store_compares_rosters_and_tokenizers` in `tests/store/test_damaged_texts.py`, whose eight cases failed without the fix. The next test there holds that a sound store is not refused.

**Cost.** That backup reads the tokenizers of both files, as the others do.

**Tried and dropped.** Nothing else was tried.
