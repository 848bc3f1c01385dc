# The check holds PostgreSQL's catalogue against itself

STOP-95. A model that was testing 15a38c7f found it, on a PostgreSQL of its own with checksums of pages.

**How it showed.** With one page of `pg_proc` blank, every draft got 500, while `store check` and `status` exited with 0. The check passed for 10 of the 15 pages that held enbanc's functions. It looked for each trigger's row, and not for the function that the row names.

## The rule

Nearly every row of the catalogue is named by another: by `pg_depend`, by the description that each built-in function has, or by a count such as a table's columns. A name that leads nowhere is a loss. `system_tables.py` has one such comparison for each of 19 tables. The store's own functions are held against its migrations, and `store check` also reads the catalogue's indexes.
A statement that meets such a loss now counts as damage, so it gets 503 `store_damaged`, and the status names it.

| Option | Verdict |
| --- | --- |
| Join triggers to their functions | It misses lost defaults, constraints and built-in functions |
| Look for blank pages, as the replicated store does | It needs `pageinspect`, and so a superuser |
| Keep a list of the catalogue's rows, made at each migration | Not built. It changes with PostgreSQL's version, and a check must not write |
| Let the rows witness each other | Chosen. It adds 26 to 51 ms to a check, on a busy machine |

## What it sees

Each of 339 pages of the catalogue's tables was blanked in turn, on PostgreSQL 15. Those of statistics, descriptions and text search were left out. If the check passed, 22 reads and a dozen kinds of write were tried.

| Pages | Outcome |
| --- | --- |
| 289 | The check named a loss, or itself failed with PostgreSQL's error |
| 49 | The check passed, and so did every read and write |
| 1 | The check passed, and appends failed. It was the first of `pg_collation` |

That table then got a witness, as did the four of operator classes. Nothing witnesses a row of `pg_cast`, or one among an operator family's many. The check's own statements failed on every such page that the others needed.

## What a repair mends

A write that needs a lost function fails, so nothing was confirmed without it, and the repair makes it again. A lost trigger is skipped in silence, so that still takes a backup and a restore.
The catalogue's indexes are rebuilt first, since a new function may take the blank page, and they would lead to it under a lost one's name. Only the database's owner may do that. The replicated store fails over instead.

**A wrong guess.** I took enbanc's functions to have pages of their own. They fill the gaps among the built-in ones, which nothing can make again. Of the 16 pages that held them, the check named all. After a repair the store was whole for 4, and served for 7 more, with the built-in functions still named as lost. The other 5 took a function that the connection, the repair or the generated columns need, and take a restore.

## One gateway checks

Every gateway read the whole store each hour. Now each notes a mark in the store before it waits, and checks only if it can replace that same mark. So no clock is compared, and a dead gateway holds no lease: it delays the next check by an hour at most. A gateway that has met damage itself still checks at once.

**Tests.** tests/store/test_lost_catalogue.py, and `test_of_the_gateways_that_are_due_only_one_checks`.
