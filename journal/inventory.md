# A read proves that it is whole

**Problem.** With one row of `pages` gone, a finished text was served without its middle, with 200. A lost session was a 404, a lost key a 401, a lost roster made an
older one current, and a lost revocation list revoked nothing. PostgreSQL takes a page of zeroes for a new one, so all of this is silent. Only the coordinator and backups counted tokens.

## Options

| Option | Verdict |
| --- | --- |
| Counts on the user's row, or in a table of tallies | Reasoned through, not built. A 404 would count all her sessions. A lost tally would stop reads of sound rows. A count says neither which row is gone nor its last state, so a merge from an older copy could revive a revoked key or a cancelled session |
| Merge whatever has no tombstone | Not built. Precedents, disputes and expired keys have no tombstones, and tombstones can be lost too |
| A second copy of every row | Doubles the store and every append |
| **An inventory: an entry for each row, with the columns that change** | Chosen, in `1ac7c5a` |

A missing row with an entry is damage. A missing entry changes no answer, and is listed again. A merge takes the fixed columns from any copy and the rest from the entry, so it can neither
revive nor roll back, and does not need to know which copy is the newest. Settings and tombstones are whole in their entries. Two things do need a recent copy: a matter's Hides, of which the entry keeps only the revision,
and an open session's newest tokens, which are otherwise written again.

Appends do not touch the inventory. Pages prove themselves by meeting, and an open session by having its row in `live`. The proof is part of the read's own statement:
a second statement would wait for a standby again, and could take a session that was made in between for a lost one. No trigger follows a DELETE, so a row that someone deletes by hand is noticed too.

## What was guessed wrongly

- **A lost row is not only absent.** Once PostgreSQL uses the blank page again, the old index entries point at the new rows, and an index scan does not compare the row. So reads compare the key in the row (`same`),
  index-only scans are off, and a repair rebuilds the indexes first. With that comparison taken out, `test_a_blank_page_that_is_used_again_gives_nobody_anothers_rows` fails for all four tables that it blanks.
- **The first version was 28 times slower at ending 400 sessions** (1,362 against 48 ms), and 12 times at reading one. With a new store's statistics, the planner took the index on `(kind, user_id, number)` for look-ups by id.
  The index is now on an expression that only range queries name (`59ef4ad`).
- **`(a = b) IS TRUE` as the second comparison** lowered the estimate of rows, and a history page then sorted all her sessions: 33 against 2 ms. A `CASE ... IS NOT NULL` leaves the estimate alone.

## Cost

One user with 10,000 sessions, through the store's own interface, on a single PostgreSQL 15 and on SQLite. Each figure is the median of three alternating runs' medians, before `1ac7c5a` and at `59ef4ad`.
The 32-core machine was overloaded, and runs of the same code differed by up to a half. The later commit also looks up the rule "always mask" with each key.

| Operation, ms | PostgreSQL before | After | SQLite before | After |
| --- | --- | --- | --- | --- |
| Commit 3 tokens for each of 400 sessions | 8.4 | 8.2 | 7.3 | 7.0 |
| End 400 sessions in one commit | 38 | 53 | 15 | 16 |
| Create a session | 3.0 | 3.4 | 1.3 | 1.1 |
| Check a key | 1.7 | 2.6 | 0.4 | 0.4 |
| Read a session | 2.3 | 2.8 | 0.8 | 0.7 |
| List 16 sessions | 1.7 | 2.1 | 0.5 | 0.5 |
| Search for a word in none | 16 | 70 | 14 | 25 |
| List her matters | 2 | 35 | 2 | 8 |
| Check the whole store | | 383 | | 123 |

The search and the list of matters rest on all her sessions, so they look each up. The space that entries take was not measured.

## A proof must look at the answer

A primary drops the index entries that lead to a blank page, and its successor has the page but not those entries. A proof that looks each row up by key then passes, while the read, through another index, lacks the row.
Only the history had been mended for that. `test_indexes_that_lack_a_session_shorten_no_list` showed it for a search (in two indexes), for the list of matters, and for a retry, which did not find its session by its idempotency key.

| Option | Verdict |
| --- | --- |
| A new primary serves only once it has checked its indexes | Not built. Every failover would wait for a reading of the whole store, and an own PostgreSQL would gain nothing |
| Refuse lists while damage is recorded | Not built. The successor may not know of any |
| Read through the inventory's index alone | Not built. A lost entry would then shorten the list |
| **Subtract the answer from the entries in its range** (`unseen`) | Chosen. What is left must be excused by its own row, or is an error. Keys, files and batches use it too |

It uses `EXCEPT`, since PostgreSQL hashes a `NOT IN` only while it expects the rows to fit in memory.

One user with 10,000 sessions, a tenth of them in matters. Each figure is the median of three alternating runs' medians of nine calls, against 7d8a98d. The machine was busy, and runs of the same code differed by up to four times.

| Operation, ms | PostgreSQL before | After | SQLite before | After |
| --- | --- | --- | --- | --- |
| List 16 sessions | 11 | 15 | 1.3 | 1.6 |
| Search for a word in none | 147 | 117 | 98 | 73 |
| Go through all matches of a word in all | 713 | 646 | 289 | 270 |
| List her matters | 50 | 46 | 26 | 56 |

Two more cases went with it. A session that its deletion had missed was listed again by the successor, so a row with a tombstone now reads as damaged.
And a lost user failed a backup on her keys' foreign key. Leaving the keys out would have lost their revocations, so the entry now holds all of a user, and neither a backup nor a repair needs her row.

## Limits

A row that is lost together with its entry, before a check has seen either loss, is not noticed. Nor is a transaction that vanishes whole: that is a valid earlier state, which only the log or another node can contradict.
