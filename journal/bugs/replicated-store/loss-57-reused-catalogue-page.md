# LOSS-57: a blank page of the primary's catalogue took every node's rows (partly open)

**Found by** a model, by reading. Another reproduced it on real nodes, and found that a read is enough.

**How it showed.** One page of `pg_trigger` was zeroed on the primary, and pushed out of its cache. After the failover, 7 of 58 triggers were gone on every node. With a page of `pg_attribute`, sound nodes condemned themselves and the store stayed down.

**Causes.** A write takes a blank page for a new one, and its record wipes that page on the standbys.
A read through an index finds no rows there, and marks their entries as dead. The log carries those marks to the standbys, which heed them once they are promoted. A repair rebuilt only the store's own indexes.

**Fix.** `replica/integrity/catalogue.py` keeps both from spreading, so the page costs one disk as any other does.

- An event trigger refuses a change of the schema while an index of the catalogue leads to a blank or missing page.
- A new primary checks the catalogue's indexes, on a connection that does not use them. If one lacks rows and all else is sound, it is rebuilt, and clients are disconnected.

The first version left [STOP-84](stop-84-overtaken-check.md).

**Test.** `test_the_next_primary_has_every_row_of_a_blank_page_that_was_used` fails in both forms without the fix.

**Cost.** About 50 ms for each transaction that changes the schema, and 0.15 s before a new primary's check, on a busy machine. Clients do not wait for the second.

**Open.** PostgreSQL 15 has no such trigger for `ANALYZE`, `VACUUM FULL`, `REINDEX` or `ALTER ROLE`. Of these, only `ANALYZE` runs often, and it writes statistics.
Until its check, the damaged primary works without the page's rows, and so does its successor until it has rebuilt the index.

Nothing cures a row that every node has lost. `test_a_row_of_the_catalogue_that_every_node_has_lost_comes_back` deletes one, and still fails. No merge from the archive was tried:
the catalogue's rows refer to each other and to files, and nothing lists those that should exist. The way out is to restore an earlier moment into a new store.

**Tried again, and failed.** Merging the rows of `pg_class` from an earlier copy made a rewritten table read as empty, with no error, and brought a dropped one back broken. Replaying the archive to just before the wipe was not tried.
