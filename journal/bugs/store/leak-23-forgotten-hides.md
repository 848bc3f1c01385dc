# LEAK-23: a restore forgot later Hides

A model that was testing 0.4.0 found it.

**How it showed.** After a restore with a record of removals, her next draft sent the firms a term that she had hidden since the backup.

**Cause.** A record may hold no terms, and held nothing that showed whose were lost.

**Fix.** Only the old store itself knows the last Hides. With any other source, an archive's end included, the restore notes everybody. With no later state at all, it also gives every firm a masking rule. Her requests that an earlier Hide could bear on are refused until one that she sees has told her. Prefills and batches' lines do not count as telling her.

**Tests.** The first three in tests/gateway/test_restored_store.py.

**Cost.** Users who lost nothing are refused once too. Lines of her resumed batches fail if they have a matter and she has not been told. The operator must lift the rules that are not wanted.

**What failed.** The first fix noted only those whose count of choices in the record had grown. That missed a Hide that was later than the record.

**Left open, and [mended later](../../rules-after-a-restore.md).** A rule that is later than the record, or than an archive's end, is lost, like any revocation of those minutes: no surviving state differs from one without it. Masking everybody there too was tried, and passes the test. It was not kept, since every ordinary restore would then change all texts and refuse token ids, and stop an installation that has no masking model. The restore now says to repeat later rules. A revoked certificate stays refused by each coordinator that kept its identity folder, or was issued a new one, and by no other. That is from reading the code. A program that ignores the 400 and sends again after five seconds gets through.
