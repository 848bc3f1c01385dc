# The choice of store, and the shape of its tables

**Problem.** The store must take about 20,000 tokens a second in appends of 1 to 30 tokens, keep which of each firm's servers
produced every token, and hold a billion tokens at 50 bytes each. It must run with no service on a laptop, and survive the loss of
any one machine in production.

## Which database

SQLite and PostgreSQL were chosen in a prototype, whose trials ruled out etcd alone and MongoDB (both lost data to an old disk) and
NATS (no fsync). Those trials were not repeated. What made the pair attractive was sharing SQL, so the work was to make that true.

| Way to share | Outcome |
| --- | --- |
| Logic in Python inside a transaction | Not built. A coordinator that freezes inside one holds row locks on exactly the sessions that another must take over. |
| One statement an operation, with triggers for the rest | Chosen. Every query and every trigger body is written once. The dialects differ in six words, and in how a batch is passed: `unnest` or a temporary table. |

The same contract tests run on both, and passed on PostgreSQL at the first try (4cb64d3). One copier then gave backup, restore and the move.

| Median, ms, 3,000 sessions open | SQLite (ca24dd7) | PostgreSQL, three nodes on one busy machine (8d1bc4d) |
| --- | --- | --- |
| Create | 1.0 | 2.9 |
| 1 append | 0.5 | 3.3 |
| 400 appends | 13 | 13 |
| 3,000 appends | 61 | 68 |
| Read a session | 0.4 | 6.3 |

Reads cost more on PostgreSQL by choice. A row can be visible there before any standby has it, so each read is followed by a replicated
write on the same connection. Tracking when that could be skipped looked possible, but the plain rule also proves that the server has not been
deposed, and reads are not on the path of each token. With the rule removed, `test_a_visible_row_is_neither_acknowledged_nor_shown_until_it_is_on_two_disks` fails.

## Bytes a token

PostgreSQL 15, indexes included, 24 firms with a random one of two servers at each token. The first three rows are 80,000 appends loaded into a bare table.

| Layout | Bytes a token |
| --- | --- |
| A row for each append of 1 to 4 tokens, a byte for each server number | 61 |
| The same, a bit for each server number | 42 |
| The same, appends of one token | 95 |
| A small row that each append rewrites, sealed into pages of 320 bytes (716fd83) | 9.1 |
| That, plus prompts, searchable text and everything else in the database | 21.4 |

A row for each append would have made the budget depend on how well drafts were accepted. With sealed pages, the large tables are not touched
by most appends either. At 966 million tokens the slowest ratio to an empty store was 1.5 ([figures](../docs/store.md)). The load stopped there
to leave room on the disk.

## A wrong guess about plans

Turning sequential scans off was meant to keep every statement a look-up by key. It did not. After `VACUUM ANALYZE` saw one open session, the cached
plan walked the whole index of open sessions and scanned the batch for each: 2.7 s for 3,000 appends, until the next analysis. That is a quiet night
followed by a burst. Writing the join as `= ANY (ARRAY[batch.id])` leaves only the look-up, and the same batch took 0.06 s (d478bd7).

## A wrong guess about the driver

The pool drops connections and never cancels, on the belief that asyncpg then fails the statement with a connection error. Its source showed
one gap: a new statement takes two round trips, and a connection dropped between them raises `AttributeError`, which no retry expected.
It needs the server's answer and the drop in one turn of the event loop, which is just what a process finds on waking from a freeze.
A test that blocks the loop at that point failed every time, and passes since dfdaf5e.

## Restoring without reviving

Tombstones live in the store, so a lost store loses the list of what must stay deleted. A restore therefore asks for something newer than the backup,
and a backup without sessions is small enough to take every few minutes. With nothing newer it must be told so, and it revokes every key.

## At scale

The run in [the next section](#size-and-speed) aimed at a billion tokens, and stopped at 966 million because the disk ran short.
At 250 million tokens, on 8 cores and 32 GB, the worst ratio was 1.20 and 1.21 in two runs with the default cache of 64 MB, and 1.25 and 1.26 with 256 MB.

## Size and speed

`python -m tests.replica.scale --tokens 1000000000 --cache-mb 256` fills a replicated store with sessions sized as in `peak`, with a random
one of two servers for each of 24 firms at every token. It then times the full store and an empty one in turn.
These medians are from 966 million tokens in 2.2 million sessions. Each store ran on two
nodes of one busy 32-core machine, with PostgreSQL 15.

| Operation | Empty, ms | Full, ms | Ratio |
| --- | --- | --- | --- |
| Create a session | 3.7 | 3.9 | 1.06 |
| Commit 3 tokens for each of 400 sessions | 10.2 | 13.2 | 1.29 |
| Take over 400 sessions | 42.6 | 64.4 | 1.51 |
| End a session | 9.8 | 10.9 | 1.11 |
| Read a stored session from token 50 | 8.3 | 8.6 | 1.03 |
| List 20 sessions of a history | 4.4 | 4.7 | 1.08 |

A node holds 21.4 bytes for each output token, prompts, searchable text and indexes included. Tokens and provenance alone take 9.1. These figures leave out the inventory, whose cost was measured apart.

For 10,000 sessions of 490 prompt and 410 output tokens, in one run on a busy 32-core machine: a backup from PostgreSQL took 2.8 s
and 53 MB, a restore into SQLite 2.6 s, and a move 4.1 s. A link of 1 Mbit/s is enough unless one row, such as a tokenizer, is over 1.5 MB.
