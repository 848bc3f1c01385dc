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

**A blank behind the cache.** The check read through PostgreSQL's cache, and itself keeps a small database there. So a page could be blank on the disk for
any length of time, and be met only at an eviction or by a copy. The check now also reads each page's header from the file. A page whose last change is older than the last
checkpoint must be there. `test_a_blank_page_is_found_while_the_primary_still_has_it_cached` failed without that. It costs one more small read for each page.

**Tried and failed: keeping a running primary from passing a blank on.** On three real nodes, a table of 2,000 rows was pushed out of the primary's cache and one page was zeroed.

| Then | Rows on the primary | On each standby |
| --- | --- | --- |
| Nothing | 1,808 | 2,000 |
| A vacuum, which cuts off the blank last page | 1,808 | 1,808 |
| A vacuum that may not shorten the table | 1,808 | 2,000 |
| The same with a middle page, and then 100 inserts | 1,874 | 1,874 |
| One insert, and no vacuum at all | 1,809 | 1,809 |
| One insert, with `wal_consistency_checking = all` | 1,809 | 1,809 |

No statement gave an error. So checking before each vacuum, or forbidding it to shorten tables, does not stop the loss: an ordinary insert takes the blank page for a new one,
and its record tells the standbys to wipe theirs. The primary cannot tell the two apart, since PostgreSQL extends a file with the same zeroes. A standby could, but replay does not look at the old page, and
its consistency check compares only the results.

These were considered and not built. A standby that vets each record before replaying it needs a way to replay up to a given place and no further, which PostgreSQL has only at a start.
A cache as large as the database does not hold for a large store, or for a file that is cut short. A library under PostgreSQL that never lets a zero page reach the disk would need compiling on every store machine.

**Tried and failed: standbys that hold replay back and vet the log.** A pause of replay needs no restart, so it was tried on three real nodes, with the same blank page and one insert.

| Step | Seen |
| --- | --- |
| Replay is paused on both standbys | Patroni resumes it, and both have 1,809 rows |
| The same with Patroni held | Both keep 2,000 rows, and `pg_waldump` shows the record, as `INSERT+INIT`, in 7 ms. But the insert is confirmed, since a standby confirms what it has saved. |
| One of them restarts | It replays the record before anybody can log in: 1,809 rows |

So a standby can see the record coming, but only once later commits may rest on it, and it must replay all that it has saved in order to vote. Stopping before the record loses those commits, and going on loses the rows.
The vetting would have to come before the saving, in a relay that decodes the log and waits for replay at each new page. That puts a decoder of PostgreSQL's private format into every commit, and the primary would still answer wrongly. It was not built.

**Left open.** A page that goes blank on a running primary, and is read from the disk before the next check. `test_a_running_primary_does_not_answer_without_the_rows_of_a_lost_page` and
`test_a_running_primary_does_not_pass_a_lost_page_on` are expected failures. `pg_xact` has [a check of its own](loss-new-blank-outcomes.md), with the same gap. A database that 0.2.0 made lacks
the extensions until a newer node has led it, so its first election is unchecked.
