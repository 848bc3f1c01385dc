# LOSS-7: a damaged page won an election and spread

**Found by** the store tester, a model. The operator tester, also a model, showed the same with a damaged catalogue of the `enbanc` database.

**How it showed.** One page of zeroes on the node with the longest log lost 75 of 200 keys without an error. Reusing the page overwrote the good copies.

**Cause.** A blank page has no checksum and passes for unused. Nothing read the tables before a vote, or even logged in to their database.

**Fix.** `replica/pages.py` reads every page of every table and B-tree, catalogues included, through `pageinspect`. That tests the checksums. It then
follows the links that may lead to a blank or missing page: one index's links to rows, and every index's to neighbours. A blank page that nothing
leads to is no damage, since crashes leave those. It works in short transactions, so a standby goes on replaying. A node passes before it first
votes, again on taking office before anybody copies it, and over and over at leisure. An empty `pg_class` crashed the server instead of raising an
error, so a check that keeps losing its connection leads to a second start, whose log shows the signal.

**Test.** `tests/replica/test_pages.py` does six harms. I ran two of them on 0.2.0's nodes, the blank page and the empty catalogue, and both won.
Beside 45 s of inserts, deletions, vacuums and dropped tables, 54 checks on a primary and a standby found nothing but a table that had just been
dropped, which is now skipped. The operator tester's script looks a standby up by its old name, so I ran it with that one query changed.

**Cost.** A start takes 0.7 s longer, and 6.5 s with 1.08 GB of cached database, on a loaded machine. That adds to the pause after a power cut.

**Tried and dropped.** With one page of a table zeroed, 226 of 2,000 rows were gone, and both of amcheck's strictest checks passed. It proves that
each row is in the index, not that each entry has its row. I did not try the rest. `pg_checksums` skips blank pages, and would take a page that was torn by the crash for damaged. Checking before every vote would add the
whole cost to each failover.

**Left open.** A page that goes bad on a running node is found only by the next check. `pg_xact` has [a weaker check of its own](bug-loss-new-blank-outcomes.md). A database that 0.2.0 made lacks
the extension until a newer node has led it, so its first election is unchecked. `test_a_running_primary_does_not_answer_without_the_rows_of_a_lost_page` shows the first as an expected failure: with its last page cut off, a table gave 1,808 of 2,000 rows and no error. No fix was attempted, since PostgreSQL takes such a file for sound at every read.
