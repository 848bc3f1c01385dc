# An archive, so that a blank page loses nothing for good

**Problem.** [The check of pages](bugs/replicated-store/loss-7-blank-page.md) runs a minute apart. If the primary writes to a blank page before that, it logs `INSERT+INIT` with no image of the page, and the standbys erase their good copy.
A trial with 1,001 rows left 985 on the primary, on a standby, and in a log replayed to its end. A restore to just before the write lost everything later. Only that copy *merged* with the primary gave all 1,001.
The inventory says which rows are lost and merges a copy. This entry is about where the copy comes from.

| Option | Why not |
| --- | --- |
| Require Btrfs or ZFS | It misses zeroes written through the file system, and is no default |
| A delayed standby | It holds one moment, and erases the rows when it gets there |
| A logical subscriber | Immune in that trial, but on PostgreSQL 15 its slot does not follow a failover, and it takes no change of schema |
| One pgBackRest repository that all nodes push to | A fifth port or a shared disk, and it dies with one machine |
| `archive_command`, with `archive_mode = always` | Not built. A failing command holds the log back until the disk is full, and the empty histories of skipped timelines would be archived |
| Each node backs up its own database | pgBackRest 2.45 backs up a standby only through a link to the primary's machine |

**Choice.** Each node has its own repository, and pushes the finished files that `wal_keep_size` leaves in `pg_wal`. PostgreSQL does not know that there is an archive, so it cannot wait for one.
The primary takes the backups. Every node fetches the files that it lacks from the others, through `pg_read_binary_file`, so the three converge on their union. A restore names its timeline, and so needs only that one's history.
A backup follows only a check that found the store whole, so history that a repair needs is not displaced by history that has the hole.

## Finding the moment

A row is in a copy from its last write until its page is used again. My first plan was to find that second moment exactly, by counting each page's rows through `pg_waldump`.
That parses prose, and misses rows that a stale index entry deletes. A copy's own check says on which side of the moment it lies, so the log is bisected instead, and the search ends at the first copy that has the rows.
An open session is the exception: any copy gives it a tail, but only the last has every confirmed token, so that search runs down to one record.

Restoring each copy afresh took 1.68 s for a 30 MB database, and `--delta` over the last one 0.29 s. In the tests, on a machine with a load average of 15 to 45, rows newer than the backup were back 10 to 13 s after the search began, and an open session's in 21 s.

## What else a blank page does

| Found | Fix |
| --- | --- |
| Merging into a page that is still blank would erase the standbys' good rows | Pages are checked first, and then the primary makes way |
| Vacuum cuts a blank last page off on all three nodes, and each then counts as damaged. Without the fix, the test leaves the store with no primary | `vacuum_truncate = off` |
| The primary drops index entries that lead to the page, and the standbys follow | `amcheck` and `REINDEX` before a merge |
| A row is there, but a piece of its long value is not | The check reads every long value (`store/values.py`) |
| With pieces of equal size, **a session got another's prompt**, with no error and no finding. The test showed it at the first try | Generated checksums on the three columns that may not be compressed |

One mistake of mine: a standby whose archive was full failed to push, and so never fetched the newer backup that would have freed the room. The test of the size bound found it.

## Cost

`python -m tests.replica.commits --seconds 50` appends three tokens to each of 400 sessions, ten times a second. It ran alternately at cd65f7f and at 66e0641, with all three nodes on one disk of a shared 32-core machine whose load average was 22 to 48.

| | Median commit, ms | 99th percentile, ms | A node's process and its short-lived children, % of a core |
| --- | --- | --- | --- |
| No archive | 12.3, 14.1, 13.5 | 56, 55, 69 | 12.5, 12.9, 11.9 |
| Archive | 14.7, 10.3, 14.3 | 69, 42, 69 | 13.3, 13.6, 11.2 |

So the cost is below what that machine could show. The 61 MB of log left 8 to 11 MB in each archive, of which the first backup is 4.5 MB.

With 400 sessions writing, three blank pages in the middle of `pages` cost 63 sessions part of their text. Where the pages had been used again, a repair took 10.9 s and no commit waited over 0.14 s.
Where they had not, the primary made way, with a pause of 3.0 s. Every token was there afterwards. Each is one trial.

## Left

- The archive is on the store's own disks, unencrypted. [Another can be off site](offsite.md).
- Nothing verifies the repository's files before a restore needs them. A repair uses only the primary's repository, so with a bad file there, delete that folder, and the node fetches the others'.
- `pages.data` has no checksum. It is kept in pieces only if one commit adds about 2 kB to a session.
- A blank page of PostgreSQL's own catalogue that is used again is not brought back.
- Repairs were timed only on small stores.
