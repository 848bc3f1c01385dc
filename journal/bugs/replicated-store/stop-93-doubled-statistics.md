# STOP-93: doubled statistics kept an index of the catalogue from being rebuilt

**Found by** a model that tried `ANALYZE` on a blank page of `pg_statistic`, on real store nodes.

**How it showed.** The next primary's `REINDEX` failed again and again, and the damaged node could not rejoin.

**Cause.** `ANALYZE` adds a row for each that it does not find, and no unique index can be built over both.

**Fix.** Second rows of `pg_statistic` are deleted first. They are only the planner's estimates. It passed one run on real nodes.

**Test.** `test_an_index_is_rebuilt_though_analyze_has_doubled_a_row`, on one real PostgreSQL with the row doubled by hand.

**Cost.** One statement when such indexes are rebuilt.
