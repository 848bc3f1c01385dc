# PostgreSQL must have checksums of its pages

WRONG-100, STOP-91 and most of LOSS-37. Models that were testing 15a38c7f found them.

## The problem

`initdb` leaves checksums of pages off before version 18, so version 8 of the schema gave such a server a checksum of each row, made by triggers. Four fixes followed (LOSS-37, WRONG-85, STOP-86, STOP-91), and the neighbours of each still failed.
Of 272 bits flipped in such a server's files, 179 went unnamed by the check. Of those, 176 changed no answer, two changed usage and one gave 503s. Of 79 further flips, a repair failed after five, and one had not ended after 280 s.

- One bit in a row's header revived an earlier version of it, with its valid checksum. 200 tokens of usage read as 300.
- `VACUUM FULL` dropped the default on which WRONG-85's fix rested. One bit then showed a completed batch as cancelled.
- Nothing covered an index.

A checksum that SQL makes sees only the columns. Headers, visibility and indexes lie below it, so this kind had no end.

## The rule

A server with `data_checksums = off` is refused, as one with `fsync = off` is. On PostgreSQL the schema's version 9 drops `row_checksum`, and the triggers that made checksums. SQLite has none of pages, and keeps all of its own.

`pg_checksums` vouches for each page as it finds it. So the migration holds each row of such a store against its old checksums once more, and rebuilds its indexes. If a row fails, nothing is changed, and the old release can still repair it.

## Options

| Option | Verdict |
| --- | --- |
| Mend each case: count rows by key, take NULL for flawed | Not tried. It leaves indexes and the next header bit |
| Warn, and serve | A warning is no fix |
| Drop the checksums of values on PostgreSQL too | No. A blank page passes PostgreSQL's check, and once it is used again a long value can be pieced together from another's |
| Drop that of an open session's tail | Kept. It is under 320 bytes between writes, so it is never in pieces |

## What an append costs

The server's CPU time in µs for one append of three tokens, on PostgreSQL 15. Each figure is the median of five runs, with their range, on one core of a busy machine.

| Schema | 100 in a write | 4 in a write |
| --- | --- | --- |
| 8, without checksums of pages | 25.3 (22.4 to 27.4) | 171 (144 to 247) |
| 8, with them | 17.5 (17.1 to 21.3) | 139 (130 to 174) |
| Without `row_checksum` | 20.0 (15.5 to 20.2) | 134 (119 to 182) |
| 9: without the tail's checksum too | 13.2 (10.7 to 13.8) | 127 (109 to 147) |

Dropping a column that was always NULL gained nothing that shows through the noise. The tail's SHA-256 did, since each append took it twice: once to check, and once to write. The last row was measured on a copy with just that change.

## Wrong guesses

The source was expected to shrink. It lost 62 lines and gained 78: the migration must still verify and convert the stores that had those triggers, and SQLite needs the rest. What is simpler is PostgreSQL's schema, which now has one form where it had two.

Checksums of pages were expected to make every repair easier. They make one harder: a flipped bit now costs a whole page, which only a superuser can make PostgreSQL skip. Before, a repair replaced the one row.
The repair could copy the readable pages into a new table by itself. That was not built, since it would wipe the page on every standby, which may have its only good copy. The manual gives the superuser's commands, and the test runs them.

## Tests

`test_a_server_without_checksums_of_its_pages_is_refused`, and tests/upgrade/test_page_checksums.py, in which 15a38c7f writes the store.
`test_a_bit_that_flips_in_postgres_is_neither_served_nor_copied` now flips a value, a label, a key into its neighbour's, and an index. It replaces four tests of the server that is now refused.

The testers' two scripts begin by setting up such a server, so they now end at the refusal. Copies that flip the same bits on a server with checksums pass: the check exits with 1, and no answer is wrong.
