# LEAK-23: a restore forgot later Hides

A model that was testing 0.4.0 found it.

**How it showed.** After a restore with a record of removals, her next draft sent the firms a term that she had hidden since the backup.

**Cause.** A record may hold no terms, and held nothing that showed whose were lost.

**Fix.** A record holds each user's count of choices. The restore notes who has lost any, or everybody if it cannot tell. Her requests that an earlier Hide could bear on are refused until one that she sees has told her. Prefills and batches' lines do not count as telling her.

**Test.** `test_nothing_goes_out_on_forgotten_choices_until_she_is_told` in tests/gateway/test_restored_store.py.

**Cost.** Lines of her resumed batches fail if they have a matter and she has not been told.

**Still open.** With `--revive-deleted` nothing knows of later masking rules or revoked certificates. The command now names the rules too, and no key works until the operator has acted. A Hide that is later than the record is unknown too. A program that ignores the 400 and sends again after five seconds gets through.
