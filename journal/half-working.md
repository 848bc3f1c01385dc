# Machines that half work

**Problem.** The store replaced a primary that was silent or whose disk had stopped. Seven faults that are neither cost clients
from 10 s to everything. In several, `enbanc status` said that all was well, or waited 30 s for the store that it should have diagnosed.

All figures are the longest wait for a token at 400 sessions on 12 virtual machines, one figure a trial. The tunnels between those machines
make them slower than a real network. These were the first results of this work, with real caps on the disks; [later ones](#the-table-on-nine-machines) are at the end. Bold is over the goal.

| Fault | Goal, s | Longest pause, s |
| --- | --- | --- |
| `primary-cut-from-clients` | 8 | 3.2, 4.1 |
| `gateway-cut-from-store` | 3 | **3.5** |
| `primary-power-slow-heir` | 8 | 3.4 |
| `standby-power-slow-twin` | 5 | **10.9** |
| `primary-lossy` | 6 | 3.8, 3.9, 4.3 |
| `standby-power-both` | 6 | 5.3, **6.3**, **6.9** |
| `primary-full-standby-down` | 6 | 3.3, 4.1 |

`enbanc status` named the cause each time, within 2.6 s. Two of these runs were checked against every promise, which held for 6.3 million tokens.

## The rule that did not change

Who *may* win an election is still `election.winners`, untouched. Everything here decides only when to call one, and lets an ailing node
hold back its vote or its claim for 3 s. To the others that is a slow network, which the rule already survives.

One shortcut was refused. When both standbys lose power, the primary could carry on with whichever returns first, and save about 2 s. But
it cannot know that they held no election while it was cut off, and the one that returns may have an old disk. So all three vote.

## A primary that only clients have lost

| Option | Why not, or why |
| --- | --- |
| Clients complain to the standbys | A new message, and one gateway with a bad cable could depose a good primary. |
| The primary resigns when nobody calls | An idle store would hold elections for ever. |
| Compare who is calling | Chosen. A client with an overdue statement already polls every node, so `pg_stat_activity` on the standbys shows who is searching. If a whole role searches and the primary hears none of it, the primary is shut out. |

A pause as long as the fault became 4.1 s (f15d472).

## A primary that loses packets

Late status polls were the obvious signal, but a busy process looks the same, and needless elections had been a problem before. The kernel's
count of resent segments does not depend on the process. The status connections alone carry about ten segments a second, which by my
arithmetic would have caused an election an hour at 1% loss. So each node reads the counts of all its connections to each peer, through `sock_diag`.
A node is lossy if both its links are, in two spans running, and the third link is clean. 9.8 s became 3.9, 3.8 and 4.3.

## A full disk, and two standbys without power

etcd's files are never read after a restart, yet a full disk killed it, and with it the majority. They are now in `/dev/shm`, with the settings that Patroni
rewrites in each election. Commits then resumed 4.1 s after space was freed. In that trial PostgreSQL only refused statements.

So I forced the other case on one machine: the log's next file cannot be made, and PostgreSQL crashes. Commits resumed 25 and 33 s after space was freed. The log
ended in part of a record, at the end of a file. Promotion drops that part, but the standby had it, asked for the log from the next file on, and was refused, since
a primary that cannot commit writes nothing. After 20 s it copied the whole database. A new primary now pads its log to the position that it voted with: 2.9 and 4.6 s.

| Both standbys return | Seconds after their return |
| --- | --- |
| 34a7c3e: the survivor waits 10 s before it gives up on its etcd | 19.1 |
| It starts afresh as soon as both others hold new tickets, and checkpoints come every 30 s | 6.8 |
| PostgreSQL recovers while etcd starts, and Patroni adopts it (f15d472) | 6.2 |
| Polls come four times as often just after a term changes | 6.2: no gain that one trial shows |
| Patroni's imports also overlap the recovery (889f419) | 5.3, 6.9, 6.3 |

The median of those three misses the goal of 6 s by 0.3 s. About 2 s of it is the price of safety: the survivor stops, all three vote, and a winner is promoted. Without that the
sum would be 6.3 - 2 = 4.3 s. But two standbys that have just started may have elected another primary while the survivor was cut off, and the first to return may have an old disk that has forgotten it. The pause stays.

## One slow standby, and no other

This took many guesses, and the goal of 5 s is missed. The fault is a standby at 20 operations a second for 10 s, and then 20 s without the other.

| Change, each on top of the last | Longest wait, s | What it showed |
| --- | --- | --- |
| 34a7c3e | 16.4 | I had expected etcd to stall and the primary to step down. Neither happened. |
| Reads share a wait for the standby; checkpoints every 30 s | 27.9 | Worse. The standby was now always inside a checkpoint, which took the disk from the log. |
| A slow standby puts off checkpoints, and writes share the wait too (f15d472) | 22.8 | The standby had fallen 11 MB behind *before* the other was lost. |
| A larger receive buffer for the log | 25.2, 25.4 | No gain by itself. The receiver was mostly outside any flush. |
| No larger buffer, but the coming files of log are read into the cache | 11.4, 9.7 | That was the main cause. |
| Both, and compressed page images | 8.2, 7.4 | Streams now waited 3.5 s at most. The rest were first tokens. |
| Look-ups overlap, and statements gather for a moment in place of queueing (2932f43) | 5.1, 12.6, 22.1, 22.7 | The first was a fluke. In the last, sampled, the disk was reading again: these kernels drop pages that lie unused, with 7 GB free. |
| The coming files are read over and over (889f419) | 10.9 | One trial, whose cause was not traced. |

The log arrives in pieces that end in mid-page. In a reused file that has left the cache, the kernel must read that page before it
writes, so the disk spent half its operations on reads. A young store hides this, since it fills new files with zeros. That is why the
first trials looked so different from the later ones. The buffer and the compression were not measured apart. The buffer stayed
because in one trial a standby took only 100 to 300 kB for each flush, which is what the default buffer holds. I did not confirm that cause.

Sharing the wait probably mattered by itself too. With only reads sharing it and both standbys slow, a client waited up to 44 s while the disks stalled for far less, which I put down to the ten writing
connections. A first token needs six store calls in a row, so anything that doubles a call doubles the wait.

**Left open then**, and [since explained](#why-the-slow-standby-fell-behind). Such a standby still takes the log a little more slowly than 400 sessions write it. The longer it is slow before it is needed, the longer the
pause. Slowing the primary to its pace would cure that, but would let one bad disk slow everybody, so I left it. A checkpoint that is under way when the disk
turns slow also competes until it ends.

### The node's own pulse

On one machine, with 24 sessions and so no backlog, the fault still cost 9.4 s, and `status` gave 858 ms for a flush where 450 were injected. The log was queueing behind
the node's own test of its disk, which flushed for 0.45 s after every 0.5 s of rest. A standby whose flushes take over 0.25 s now takes the log's progress as its sign of life, and
flushes by itself only every 8 s, or when the log stops. That gave 7.0 s. These are single trials on an overloaded machine. The imitation charges every flush alike, so a real cap will gain less.

### What the goal would take

With the other standby gone, every acknowledgement waits for this disk. A flush takes about 9 operations, so 0.45 s at 20 a second. A call that arrives just after one has begun
waits for two, and a first token needs six calls in a row: up to 6 x 0.9 = 5.4 s, with no backlog at all. A stream under way needs one call, which is why those waited 3.5 s at most.

The quick cure is to acknowledge once the standby has *received* the log. A power cut would then leave it with an old disk that nobody knows to be old, and the commit
on the primary's alone. So the pause stays. This sum does not explain all of the 10.9 s, and it does not rule out a safe gain from fewer calls before a first token. That was not built.

## The slow node must not win

The two standbys' logs nearly always end at the same place, and then the first to claim had won. The slow one now yields: 4.8 and 5.6 s.
In a third trial it won all the same (8.3 s), and was not called slow until afterwards. Once the primary is gone the log stops, and an idle capped disk can flush
at once. A node now reports its worst median of the last 32 flushes, which gave 3.4 s. If its log is strictly longer it must still win.

## A gateway without the store

It cannot tell "cut off" from "the store is slow or changing its primary" by a time-out, and if every gateway guessed wrong, all would turn their
clients away. So it needs two facts for 1.75 s: the primary has answered none of its statements, and a coordinator says that its own heartbeats are accepted.
Requests that were waiting for the store are ended too, and a write is told that its outcome is unknown.

With the test's balancer blind to readiness the longest wait was 3.5 s, in mid-fault: a client drew the bad gateway many times running. A balancer that preferred
a gateway that says it is ready (277d309) gave 2.7, 3.3 and 2.7 s. It was taken out again: it spared an unready gateway its requests in every fault, and the
balancer that [deployment](../docs/deployment.md) describes checks only that `/health` answers. So the figure was 3.5 s, and the goal of 3 s was missed.

The fault was in what `/health` said, not in what the balancer asked. `/ready` fails at every gateway when a firm is away, so a balancer cannot use it. `/health` now fails
in the one case where another gateway is known to do better: this one lacks the store, and a coordinator has it (2824277). The wait should then be 1.75 s to be sure,
up to 0.25 s for the next probe, 0.25 s before the client's retry, and one ordinary pause. The test's balancer did not change.
On one overloaded machine with 24 sessions it was 3.1 and 2.5 s, beside 1.3 and 0.8 s with no fault. It has not been repeated on separate machines.

`enbanc status` needs the store to check its key. After 1.5 s it now gets a 503 that names the cause, to any caller. Remembering admin keys
would have failed exactly the operator who had not asked lately.

## The table on nine machines

`enbanc chaos watch` ran 400 sessions, about 16,000 tokens/s, against four firms 25 ms away. The three store nodes, two coordinators and two gateways had a 2-core virtual machine each,
with real partitions, caps on disks and losses of power. A node returns when `enbanc store node` is started. In the first column it was started by `enbanc up`, which takes about a second more.
The store was minutes old, so it had no spare files of log.

| Fault | Goal, s | 4306bb9 | 1ed2c8c |
| --- | --- | --- | --- |
| `primary-cut-from-clients` | 8 | 4.8 | 3.0 |
| `gateway-cut-from-store` | 3 | 2.3, **4.0** | 2.4, 2.6, 2.8 |
| `primary-power-slow-heir` | 8 | 3.9 | 4.9 |
| `standby-power-slow-twin` | 5 | **13.6** | 4.5, 4.8, **5.4** |
| `primary-lossy` | 6 | 4.5 | 4.5 |
| `standby-power-both` | 6 | **about 8.3** | 4.1, 5.1, 5.2 |
| `primary-full-standby-down` | 6 | **about 6** | **6.2** |

Every promise held for the 6.7 million tokens of the second column. `enbanc status`, asked every few seconds throughout, took at most 2.2 s, and it and the logs named each cause.
The cut gateway's `/ready` said 503 after 1.4 s, and streams under way waited 1.5 s at most. A run between the two columns gave 2.6 and **3.1** for the gateway, 4.7 for the slow standby and 5.3 for both.

### Why the slow standby fell behind

It took 0.7 MB/s where 1.4 were written, in flushes of about 200 kB, with a receive buffer of 9 MB. So the guess about that buffer, above, was wrong, and its code is gone.
PostgreSQL's receiver flushes whenever one read leaves a message incomplete, and over TLS a read gets one record of 16 kB. From a plain socket it gets all that has come.

| Option | Built | Why not, or why |
| --- | --- | --- |
| Slow the primary to the standby's pace | No | One bad disk would slow everybody |
| Restart the receiver when it lags, to get only large messages | No | Each restart writes up to 16 MB again |
| A relay that undoes the TLS, always | No | It puts Python into every commit |
| The relay only while the disk is slow | a2994ee | The standby stayed within 0.5 MB. A backlog of 3 MB took 1 flush, against 8 |
| The relay on loopback TCP, whose buffers are larger | No | Any local user could then be the store's superuser |

The relay is a member in Patroni's list, written only while its term lasts and deleted by the write that begins the next. A node still votes only once it follows the recess.
With a socket of 416 kB, as where `net.core.wmem_max` is 208 kB, that backlog took 9 flushes on an overloaded machine, so the manual says to raise it.

What remains is a new file of log, which stops such a disk for 2.6 s every 16 MB, on top of a first token's calls at 0.5 s each. 090e47f made those five, from six.
Not filling new files (`wal_init_zero = off`) was worse, at 7.3 s: every flush then writes the file system's journal. Making spare files ourselves could race with PostgreSQL's own renaming, and lose log.
27b3d9d takes a fourth call away, since the write itself finds a repeated key or a newer roster. By that sum 5.4 s becomes 4.9, but it has not been measured on separate machines.
On one busy machine, with 24 sessions and the slower imitated disk, 29adcfd still missed the goal, with 5.5 s.

### Both standbys, a cut gateway and a full disk

After a return, four things ran in a row: finding the other nodes, recovery, Patroni's start, and the vote. Recovery now overlaps the first, and the vote need not wait for a Patroni
that was started during this recess, since that can never see an earlier primary. The primary's checkpoints end sooner, so less is replayed. These were measured only together (a2994ee). All three nodes still vote.

A gateway waited 1.75 s because a coordinator's word that it is fit can be a second old. News of a commit cannot, so four beats with such news now suffice (5c95b09).
After an outage that coordinators had too, the long wait stays, since each node finds a new primary in its own time.

In the full disk's 6.2 s, the full node had won an election and crashed while being promoted. It counted as primary until its Patroni gave up the key, and the other Patroni then slept for 2 s.
29adcfd ends such a reign once PostgreSQL has stopped. That has not been measured on separate machines either.

## The two open rows, with 24 firms

The outside checker ran these on 9b53c4d. There were 18 virtual machines: three of 3 cores for the store, six coordinators, two gateways, six for 24 firms under the reference conditions, and the load.
`enbanc chaos watch` ran 400 sessions at about 16,000 tokens/s. A node returned through `enbanc up`.

| Fault | The store's age, minutes | Goal, s | Longest wait, s | Of a stream under way |
| --- | --- | --- | --- | --- |
| `standby-power-slow-twin` | 5 | 5 | **18.5** | **11.7** |
| | 31 | | **10.9** | **6.7** |
| | 32 | | **8.2** | **6.3** |
| `primary-full-standby-down`, from when space was freed | 6 | 6 | 5.1 | 5.1 |
| | 33 | | 2.3 | 0.1 |

The disk was full for 12 s, and the standby stayed down for 11 s more. The last three trials were in one record, and every promise held for its 2.9 million tokens. The first record was not checked.

So the full disk now meets its goal, and the slow standby misses it by far more than the sum above allows. The relay started as it should. In the last two trials the slow node's processes were sampled twice a second,
and what took its 20 operations was the replay of the log:

| Trial | What the disk was doing |
| --- | --- |
| 10.9 s | A checkpoint began 4 s after the cap, and flushed scattered pages of tables for the remaining 27 s. Replay flushed `pg_control` again and again |
| 8.2 s | This node had lost power 65 s before, so its file cache was cold. Replay's prefetching of one table's pages filled the queue for about 20 s. The receiver waited behind it, once for 5 s to read its own file of log. A new file then took over 3 s |

In both, new connections to the standby also read its catalogues from the disk. The first trial was not sampled. Its disk was called stuck for 6.5 s while it wrote about 40 kB an operation, which looks like the second.
The first guess was the kernel's own writeback of old pages, and neither sample shows that.

Commits need only the flush, so a slow standby could pause its replay. But it must replay before it votes, and a checkpoint under way would go on. That has not been tried.

## The rules and the waits, summed up

| A node | Is noticed when | Then |
| --- | --- | --- |
| Has a full or stuck disk | It has under 32 MiB free, or has flushed nothing for twice `failover_after_s` | A primary is replaced. |
| Is out of its clients' reach | Gateways, or coordinators, keep asking the standbys for a primary, and it hears from none | A primary is replaced. |
| Loses packets | Over 7% of the segments on all its links are sent again, while the others are clean | A primary is replaced. |
| Has a slow disk | A flush takes over 30 ms, and four times as long as on the best node | A standby puts off its checkpoints, and takes the log in larger pieces. A primary stays, and slows commits. |

Replacing such a primary takes a majority of the nodes, in service and on disks that take writes. In an election, a node with any of these troubles lets a fit one win where
that is safe. A gateway that alone cannot reach the store answers `/health`, `/ready` and the API with 503, and closes the streams that can resume elsewhere.

This is the longest wait for a token, the first included, at 400 sessions on separate virtual machines. Each figure is one trial, and with no fault it was 1.3 to 1.9 s.
The rows with a star had 24 firms, and the others four. With four, `enbanc status` named each cause within 2.2 s.

| Fault | Goal, s | Longest wait, s |
| --- | --- | --- |
| The primary is cut from its clients only | 8 | 3.0 |
| One gateway is cut from the store | 3 | 2.4, 2.6, 2.8 |
| A standby does 100 operations a second, and the primary loses power | 8 | 4.9 |
| A standby does 20, and the other loses power* | 5 | **8.2, 10.9, 18.5**. Streams under way: 6.3 to 11.7 |
| The primary loses a fifth of its packets | 6 | 4.5 |
| Both standbys lose power; from their return | 6 | 4.1, 5.1, 5.2 |
| A standby is down and the primary's disk fills; from when space is freed* | 6 | 2.3, 5.1 |

The slow standby misses its goal because replaying the log competes with saving it.
