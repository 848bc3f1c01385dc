# LOSS-11: `--removals` took a stale file as current

**Found by** the operator tester, a model.

**How it showed.** The file that a move had left behind undid deletions and revocations, and the restore printed the present time.

**Cause.** Anything that was not a backup counted as up to date.

**Fix.** A moved file holds the time of its move. Each restore or move adds to the store's lineage, so an ancestor or a sibling is refused, as is a copy whose counts are behind the backup's. For a store, the printed time is its last change and never the present, since it may have been out of use.

**Test.** `test_a_store_vouches_only_for_the_time_in_which_it_was_in_use` in `tests/store/test_restores.py`, which failed without the fix.

**Cost.** The printed time is earlier than it need be for an idle store.

**Tried and dropped.** Nothing else was tried.
