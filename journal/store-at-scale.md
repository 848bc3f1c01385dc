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

### Polls that find nothing new

Five more of a coordinator's polls kept their write: the authority, revocations, rosters, deletions and precedents, each twice a second. They nearly always get the answer that they got before, and that one was durable.
So they now peek, and read properly only if the answer differs, or the last proper read is 10 s old (`PollLane`). A gateway does the same for the three documents that it reads each second for the status.
By count, a coordinator's polls and heartbeat make 8.5 commits a second in place of 18. The idle store of [the hollow run](feeds.md#measured) made 464 in all.

A deposed primary can hide a change for those 10 s. It could before, by not answering, and an unchanged answer makes nobody act. Deletions are asked for with 60 s of overlap, which covers it.
The disputes keep their write, since commits wait for proof that they are fresh, and that write makes the pool look for a new primary.

| Option, by reasoning alone | Why not |
| --- | --- |
| `LISTEN` and `NOTIFY` | A notification is lost with its connection, so the polls would have to stay. SQLite has none |
| A flag in the task's context that turns reads into peeks | Tasks inherit it, and these polls start the tasks that pin a server's probes |
| One statement for all five | Each proves against the inventory in its own way, and one damaged table would stop the other four |

## The search index

At 173 starts a second its backlog grew from 914 to 2,940 sessions in 14 s (hollow, six gateways). All gateways read the same sessions in the same order, so six were no quicker than one.
And each rested four times as long as a batch took, of which most was waiting for the store.

A gateway now takes eight parts of the backlog in a random order, and rests four times its computing and once the whole. At 169 starts a second the backlog then went from 259 to 220 in 14 s. The two changes were not measured apart.
In a shorter run, soon after the first sessions had ended, it went from 362 to 714. Leases would prevent all double work, but need a table and a rule for dead holders. Double work is harmless here.

## A year of sessions

Three store nodes shared four cores of a busy machine. Sessions had 70 tokens, to spare the disk, so real ones take about three times the room. Users followed `peak`'s law. Beyond 250,000, SQL copied them. Each figure is from one run.

| | 100,000 sessions, 0.44 GB | 1,000,000, 2.9 GB |
| --- | --- | --- |
| From starting all nodes to the first write | 10.6 s | 28 s |
| From killing the primary to the next write | 2.2 s | 2.2 s |
| A new session | 4 ms | 4 ms |
| A page of her history | 3 to 7 ms | 4 to 29 ms |
| Her matters, with about 1,000 sessions; 10,000; 119,000 | 8 ms; 70 ms | 4 ms; 246 ms; 1.3 s |
| A matter that she does not have, likewise | 10 ms; 111 ms | 7 ms; 198 ms; 1.6 s |

The last two grow with her own sessions, since the answer is proven against the inventory, and are slower once those no longer fit the cache of 64 MB. We left them. Searches were not timed, since the copies were not indexed.

A start grows because a node reads every page before its first vote ([LOSS-7](bugs/replicated-store/loss-7-blank-page.md)). That took 16.5 to 19.8 s: 8.5 for the links to rows, 6.8 for the pages, and 3 for the indexes' own links, all on one core.
A standby that is in a hurry now reads large relations on four connections, and checks exactly the same. Beside the old code, on the same four busy cores, it took 9.3 s against 16.5, and 13.3 against 19.4. With all 32 cores to share, the three nodes started in 12.1 s.
A primary keeps to one connection, since its clients need the cores.

We did not try to skip pages after a clean stop. A disk can be damaged while its node is down, which is the very case that the check is for. So a start still grows with the bytes: by estimate, about 75 s for three million real sessions.

## Connections

With 30 coordinators and six gateways the store had 287 to 289 connections of 400, idle or busy. That is the three quarters at which pools [stop growing](bugs/store/stop-20-connections.md), and no sign of how many they need.

**A wrong guess:** that idle coordinators kept theirs and starved the gateways. Under load the coordinators went from 226 to 205, and the gateways from 58 to 76, with 9 to 16 each. So we changed nothing.
With 48 and 12, the two that each pool may always keep add up to 240, so it should work, but most pools would be at their least. That was not run. A higher limit needs an upgrade in which standbys go first.

## The store made the tail at full size

The first run at full size (bc41a714: 3,000 sessions, 45 coordinators, 8 gateways, three store nodes of 8 cores, 2 ms between machines, flushes of up to 45 ms) wrote 50,000 tokens/s.
The slowest 1% waited 6.1 of their 19 s for the store, against 0.17 s at 400 sessions, and some commits stood for 6 s. The primary was 76% busy, and had 303 connections, many of them only seconds old.

We counted every call and round trip by its caller, on [hollow nodes](hollow-lab.md) at a third of that size: 1,000 sessions, 15 coordinators and three gateways. Each round trip got 2 ms more, and each flush 8 ms (`commit_delay`). `pg_stat_statements` timed the planning. Each figure is from one window of 14 s on a busy machine.

| Found | How we knew |
| --- | --- |
| Two fifths of the time in statements was planning. A batch of one row always has a cheaper plan than the general one, so PostgreSQL made a new one for each call | A session's read took 1.1 ms to plan and 0.2 ms to run |
| Pools grew at any overlap, and never shrank while there was room. So 45 coordinators want more than the 300 at which pools stop | 148 connections at a third of the size |
| At that limit pools both grew and shrank, and each new connection plans everything five times | By the code, and the young processes |
| Any statement that took 0.4 s made its node dial the primary too, so a busy primary had to start a hundred processes | By the code, and floods of broken handshakes in its log |
| A pool that could not grow served whoever asked next. An append had no precedence, and could be passed again and again | By the code |
| Two thirds of the commits only proved a read, and each held a connection for a flush | 520 of 805 a second |
| An append and a takeover locked the same rows in different orders | Two deadlocks in the log, which names no statement. A test repeats this one |

| At a third of the size | Before | Plans are kept | And all the rest |
| --- | --- | --- | --- |
| The primary's cores | 1.48 | 1.26 | 1.27 |
| Commits a second | 805 | 826 | 699 |
| Connections | 148 | 160 | 100 |
| First token, median and slowest 1%, s | 0.14, 0.22 | 0.13, 0.21 | 0.16, 0.26 |

So on a store that has room, only the plans save processor time, and sharing a proof costs a read 2 ms. The rest is for a store that is slow or full.

- **Plans.** A batch of up to 128 rows is passed through a subquery, which hides its size. `plan_cache_mode` would also have changed the plans of backups' large batches.
- **Order.** A free connection goes to an append or heartbeat, then to the disputes or a barrier, and then to the rest as they asked. Appends and heartbeats have places of their own, and never join a crowd. A connection only for appends would cost 45 more.
- **Growth.** A coordinator's statement waits 0.1 s for a busy connection before its pool grows, and takes whichever comes first. A spare one is closed after 30 s unused. Pools grow to 75% of the limit, and shrink only beyond 80%.
- **Searches** ask the other nodes at once, and the primary in use only after 2 s. A name that has moved to a new primary is so found up to 2 s later.
- **Locks.** Appends, fences and transfers sort their batches. Deletions and withdrawals of many sessions do not, and a deadlock with one still costs 0.1 s and a repeat.

### Why reads may share a proof

A read used to end in a replicated write on its own connection. Now it gives the connection back, and waits for the next append, heartbeat or barrier of its pool (`postgres/proofs.py`). A refusal waits too.
That write's commit comes later in the log than all that the read saw, so the standby that confirms it has all of that, and a deposed primary gets no confirmation. This needs three things, each with a test in `tests/store/test_sharing.py`:

| Condition | How it is kept | The fault in its test |
| --- | --- | --- |
| The write is sent after the read has ended, and commits | It takes the waiting reads just before it is sent. If it fails, they are repeated | An earlier write commits, and a later one is refused |
| Both go to one server | Each new connection asks when its server started. If that differs, the pool drops them all | A name moves to a new primary, while the deposed one still answers |
| The server has not restarted in between | The write's connection must have been made before the read was sent, or else the read is repeated | A crash takes the row that was read |

Barriers may overlap once one has taken 0.1 s. The first form allowed two, and on a starved machine reads then took 1.3 s where no statement took 0.9. Now it allows six. The table is of the first form, but its barriers took under 0.1 s.

### What is left

At 70,000 tokens/s the least is about 19,000 changed rows a second at 32 µs, and 175 starts and ends at 2 ms: one core, in about 600 appends, 175 starts and 180 heartbeats a second. Three times the hollow figure is 3.8 cores, so we are not within twice of that.
Half of it is outside statements: about 5,700 round trips a second, at 0.3 ms each. These were not built:

| Option | Round trips that it would save, by count |
| --- | --- |
| A coordinator's five polls as one, and its census with its listing | 540 a second |
| A start in one statement, in place of five | 700. Its last guard needs a snapshot from after its first lock, so it would be a function in the database |
| A stream that begins with its start's own request, with no second key check or read | 700 |

### Tests that changed

| Test | What became of it |
| --- | --- |
| `test_statements_that_share_a_wait_for_a_standby_are_neither_early_nor_mixed_up` | Writes are as before. Reads no longer join a crowd, so its count of one barrier went. It now waits until all 40 have their rows, and finds none returned and at most six barriers waiting. A first form, which allowed four barriers in all, failed once: reads are repeated while a pool grows |
| `test_a_distant_server_gets_more_connections_and_no_statement_twice` | Quick reads now share connections, so it holds 18 reads and 18 writes on a lock, and sees all 36 there |
| `test_disputes_are_read_while_other_reads_fill_a_slow_store` | The same, less a line that made the store count as slow, which no read heeds any more |
