# What the store pays for a large cluster

The target is 3,000 sessions on 720 servers, 30 coordinators and 6 gateways. A study of 15a38c7f with [hollow nodes](hollow-lab.md) found costs in the store that grow with servers or sessions times nodes:

- An idle primary ran 1,316 transactions a second, and 720 servers raised it from 1.2 cores to 2.4. On SQLite the idle readers took 1.7 cores.
- Among PostgreSQL's running statements, the heartbeats' census was seen twice as often as the append.
- Provenance took 24 bytes a token, by estimate 60% of a SQLite file.

Times below are processor milliseconds for one call, as "node / store". Each is the mean of 15 to 48 calls in one run, on a crowded machine, so differences under a third mean little.
The stores were a SQLite file and one PostgreSQL with no standby. They held 24 firms' documents, 3,000 rows of `live`, and 30 coordinators that each heard 720 processes. The whole cluster was not measured again.

## Provenance

A segment's matrix took as many bits a cell as its largest number: 0, 1, 4 or 8. The numbers say nothing new, though, since a session mostly stays on its servers.

We recorded the decisions of a simulated `peak` under `large-models`, with four servers a firm: 262,228 tokens of 960 sessions. Each decision counted as one append, of 3.6 tokens on average.
We had expected long runs, but 20% of tokens differ from the one before, in 1.6 of 24 firms on average. So runs of whole rows are a poor fit.

| Bytes a token, the token itself included | Servers 0 to 3 | The same, numbered 26 to 29 |
| --- | --- | --- |
| The matrix | 13.7 | 27.4 |
| Runs of rows within an append (only counted) | 9.5 | 11.4 |
| **The cells that changed since the token before, across appends** | **4.7** | **5.1** |

Packing went from about 5 µs an append to 12. A segment keeps the matrix when that is shorter, so released segments are simply one of the two kinds, and need no migration.

The hard part is that SQL joins the segments, and cuts them into pages, without reading them.

- The owner says what the token before had (`Append.before`). The fence on epoch and position makes that the stored one.
- A page must be readable alone, for streams that resume and for repairs. The owner cannot know where one begins, so it sends an *opening* too, which the statement uses only if the tail is empty.
- After an unknown outcome, an append counts as saved if the session has come that far. The stored one could be an earlier try's, from other servers. So the next append uses the matrix.
- Rejected: ending the tail with its row, and letting SQL strip an equal one. That needs no word from the owner, but it gives only runs, and a released tail could end in the same bytes by chance.

## Caps and tenures

Every node read two documents a server, four times a second. Now triggers give each firm's caps, and its tenures, a random *mark*. A reading sends the marks that it knows, and gets the documents of the others.

| A coordinator's review | SQLite | PostgreSQL |
| --- | --- | --- |
| Before, 24 servers | 0.4 / 0.4 | 1.6 / 1.3 |
| Before, 720 | 12.5 / 9.8 | 15.2 / 6.2 |
| Now, 24 | 0.3 / 0.4 | 1.6 / 1.3 |
| Now, 720 | 0.2 / 0.2 | 1.5 / 1.3 |

The disputes do not depend on marks. They are read in full each time, with their proof against the inventory and a replicated write, so a server is barred as promptly as before.
`LIKE` used no index on SQLite, and none under most collations of PostgreSQL. The reading and every append now seek disputes by a range.

| Option, by reasoning alone | Why not |
| --- | --- |
| A count of changes | A store that goes back, and then changes once, shows the same count for other documents |
| One mark, or a log, for the whole store | Its lock is held until a standby has the commit. At 10 ms each, the first 1,440 writes of 720 servers would take 14 s |
| Read the marks, and then what changed | A second trip for which commits wait, and tenures of another moment than the disputes |
| Let the writers set the mark | Restores and repairs write documents too |
| A digest of all documents, made by the store | The store still reads them all |

Marks are a cache's key and no data, so backups do not copy them, and their loss is never reported:

| Fault | What a node does |
| --- | --- |
| A restore or failover takes the store back | The marks go back with the documents, and an older one is as unknown as a newer |
| A mark is lost | It reads everything each time, as it used to, until that firm's next change |
| The marks cannot be read | The same, without them |
| A cap or tenure is lost | It keeps its copy. It reads everything once a minute, and the server then says it again. That used to take 0.25 s |

What still grows with the servers is that reading, about 0.0002 core at 720, and two comparisons in memory. A change costs a reading of its firm.

## Heartbeats

| One call | SQLite, before | Now | PostgreSQL, before | Now | Commits |
| --- | --- | --- | --- | --- | --- |
| Heartbeat | 0.4 / 0.8 | 0.4 / 0.8 | 1.7 / 1.5, and 7,713 bytes of log | 1.2 / 0.8, and 751 | 2, now 1 |
| Census | 0.4 / 5.7 | 0.3 / 0.6 | 1.8 / 3.2 | 1.2 / 1.1 | 1, now 0 |
| Listing of the coordinators | 2.7 / 0.7 | 0.4 / 0.2 | 4.2 / 1.6 | 1.3 / 0.7 | 1, now 0 |
| A gateway's listing | 0.2 / 0.4 | 0.1 / 0.1 | 1.7 / 1.5 | 1.2 / 0.9 | 1 |
| Leases, when one coordinator of 30 has died | 4.4 / 9.4 | 0.2 / 0.5 | 6.7 / 3.6 | 1.5 / 1.4 | 1, now 0 |
| Rosters in use | 0.1 / 0.3 | 0.1 / 0.1 | 2.1 / 2.3 | 1.6 / 1.3 | 1 |

- **The census** counted every open session, to find owners that are gone and to size spans. It now hops through an index from owner to owner, and each coordinator publishes its own count, one round late.
  Counters kept by triggers would have made all starts of one owner wait for each other's commits.
- **Processes** have their own column, which is written when they change and at every 16th beat, and read when their digest is new. Reading them only when two servers claim one number would be cheaper still, but that path belongs to numbers, which are to go.
- **The rosters' review** only needs to know whether any session is open, and stops at the first.

### The write after each read

On PostgreSQL a read ends in a tiny replicated write. That makes what it saw durable, and proves that the server was not deposed. We kept that rule, and asked which polls need it.

- A heartbeat returned no row, so it was taken for a write that may have written nothing, and got a second commit. It now returns one.
- The census, the listing and the leases run only after a heartbeat was accepted, so a deposed primary answers at most one round, as a slow network could.
  Nothing that they say reaches a client. Claims and appends are fenced, and a session that is dropped by mistake is wanted again in the next round. They now only peek.
- A gateway peeks at the caps, after a listing that has its write.
- Disputes, revocations, deletions and the current roster keep theirs, since promises rest on them.

On PostgreSQL these polls of one coordinator add up to 24 ms a second at the node, against 96, and to 18 in the store, against 55. They make 10 commits a second, against 22.

## Not done

Each coordinator still reads every other's note, and the admission queue all running sessions. A store node still reads every page before its first vote, which took 3.6 s at 0.8 GB.
