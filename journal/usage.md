# Counting each firm's usage once

A consortium on 0.3.0 could not share its costs. The totals had to outlive deletion, count nothing twice, and add no transaction or hot row to commits.

## Tokens

Only the last option was built. The others failed on paper.

| Option | Why not |
| --- | --- |
| Coordinators count, and save now and then | A crash loses tokens, and a write of unknown outcome doubles them |
| Sum the sessions when asked, plus a total of deleted ones | A report reads millions of rows, and undeleting must subtract |
| Each ending updates its firm's row | Group commits of several coordinators would lock those rows in different orders |
| **Each ending inserts an entry, which a gateway later moves** | |

The trigger is on leaving `live`, which covers all five endings and the deletion of an open session. Undeleting and repairing insert sessions as ended, so they needed no change.
Restoring did: it takes most tables from the latest state, whose totals hold sessions that the backup has open. So usage comes from the sessions' own moment.

A session counts on the day that it ends, so a month that has been billed never changes.

## Uptime and pauses

Every gateway sees the same firms. Marking the last second that was counted would trust their clocks: one that was a year ahead would stop the count for a year.
Each write instead replaces a random value, on condition that it is the one that was read. A gateway that finds another value drops what it has observed.
That also settles a late or repeated write. Its price is up to 10 s unobserved when a gateway stops, so uptime is a share of observed time.

## Cost

Processor time on one PostgreSQL 15 server, on a shared machine at a load of about 100 (46dd595). Five rounds each way, in turn, of 300 endings at five a write.

| | Median | Range |
| --- | --- | --- |
| An ending in the database, without the trigger | 366 µs | 324 to 398 |
| With it | 434 µs | 383 to 495 |
| Moving 300 entries of 24 firms, every 10 s: the database | 11 ms | 8 to 43 |
| The same, at one gateway | 10 ms | 7 to 31 |
| Observing 96 servers at six coordinators, twice a second | 0.22 ms | |

At 30 endings a second that is 0.3% of a core at the store and 0.15% at a gateway. A session keeps one more integer.

In a run of 509 sessions the report equalled the clients' own sums: 182,536 prompt and 101,800 output tokens. A firm frozen for 12 s got one pause of 10 s,
since a pause begins after 2 s of silence.

## Limits

- Times are sampled twice a second, and a firm counts as away only after 2 s of silence. A gateway that stops can lose its last 10 s of them.
- Sessions that ended before 0.4.0 are not counted, nor are the prompts of those that were open at the upgrade.
- A lost total is repaired like any row. Damage to the entries of the last 10 s, which are not in a total yet, goes unnoticed.
