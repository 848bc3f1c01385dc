# LOSS-57: lost rows of PostgreSQL's catalogue do not come back (open)

**Found by** a model, by reading. If a page of the catalogue goes blank and the primary uses it again before its next check, the log wipes that page on every standby.

**Cause.** A repair brings back only rows of the store's own tables.

**Test.** `test_a_row_of_the_catalogue_that_every_node_has_lost_comes_back` deletes a table's row from `pg_class`, in place of a real blank page. The table then gives errors, even after `store repair`.

**No fix was tried.** The catalogue's rows refer to each other and to files, so they cannot be merged from an older copy as the store's can. The way out is to restore an earlier moment into a new store.
