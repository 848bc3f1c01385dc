# New: a search matched a layout's words

**Found by** a clients tester of 0.3.0's fixes, a model.

**How it showed.** "precedent" found every instructed draft that had one, and "give" or "reply" every revision.

**Cause.** A search read the stored messages whole, with the sentences that the page adds.

**Fix.** It reads them without those. The index only narrows a search, and each candidate is then read, so rows that were indexed with the layout's words need no migration.

**Test.** `test_a_search_does_not_read_a_layout` in `tests/gateway/test_search.py`, which failed without the fix.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
