# Failover: speed against safety

**Problem.** When the store's primary fails, every session pauses. The goal was 5 s. A prototype had measured stock Patroni at 20 to 25 s,
which is its shortest lease, and at 2 to 4 s with the leader key deleted early. That was unproven, because the old primary could still get
acknowledgements from the standby that was not promoted. In the prototype, a primary that came back with an old disk also lost data.

## Options

Only the last was built. The others were judged from those earlier trials and from reading Patroni 4.1's election and quorum code.

| Option | Why not, or why |
| --- | --- |
| Wait for the lease | 20 s or more, and safety still rests on the old primary stopping in time. |
| Delete the key early | The race above. Patroni also waits up to 2 s to ask the dead node for its position. |
| One named synchronous standby | Closes the race, but the earlier trials paused for 24 s when that standby froze. |
| Patroni's election, vetoed by a `pre_promote` check | A vetoed node sits out for a whole lease. |
| Fence first, then compare logs, and tell Patroni who won | Chosen. No timer bears on safety, so the timer can be short. |

The fence is Patroni's own following. The leader key goes to a member that does not exist, whose address holds the election's id. A standby whose
`primary_conninfo` shows that id has left the old primary, and only then does it vote. Promotion needs a one-use file that only winning creates.

The start guard fell out of the same rule. A node cannot know that its disk is old, so any node that has restarted is unproven until it has caught up, and an
unproven vote counts only when all three vote. A cold start is just that case. etcd's disk is never read back, so it needs no guard, nor even fsync.

**The price is availability.** With one machine dead, restarting another stops the store until the dead one is replaced. Two nodes that each may have
forgotten a commit cannot be told from two that have not.

## Speed

The longest pause with the primary frozen, 400 sessions, eight runs each, on a shared machine (69f1fc6):

| Silence before an election | Pauses, s |
| --- | --- |
| 1.5 s | 2.3, 2.4, 2.4, 2.4, 2.4, 2.6, 3.8, 3.9 |
| 0.5 s | 1.3, 1.4, 1.4, 1.4, 1.7, 3.8, 3.9, 3.9 |

The election takes about 0.8 s. The slow runs were first blamed on a request stuck at a frozen etcd leader, and shortening that timeout changed nothing. In the
one whose log was read, a node that had just rejoined was still checking its log against the frozen primary, under Patroni's fixed 3 s timeout.

1.5 s stayed the default. It meets the goal, the worst case is no better at 0.5 s, and a needless election leaves one spare disk fewer while the old primary is rewound.
Needless elections did happen, with a load of 200 on 32 cores. Since then a node does not count the time in which it was itself not running as the primary's silence; how much that helps was not measured.

## A commit on one disk

The first version set `ANY 1` of all three names and never changed it, in the belief that a fixed list could have no unsafe moment. It passed every fault
test and 28 rounds of random faults. Then, in the log read for the slow runs, a former primary was announced as a synchronous candidate
seconds *before* it was rewound. It had connected on the old timeline and reported the end of its abandoned log. PostgreSQL compares that position with
no regard to timeline, so it confirmed commits that the node did not have.

`test_a_former_primary_confirms_nothing_until_it_is_rewound` reproduced it: the write returned with the only real standby stopped. Now each primary starts with no
standby allowed to confirm, and admits each one that it sees on its own timeline (c2e5883). The random faults had probably missed it because the other standby
nearly always had the commit as well. Counting lost commits cannot show that each was on two disks.

## A rewind that never ended

On separate machines, the new primary was cut off 15 s into the former one's rewind. `pg_rewind` only reads, so it never learned that
its server had closed the connection, and the socket's first keepalive was two hours away. The node excused a rewind for any length
of time. Clients saw 11.3 s, because an election then needs the cut-off node's vote, and the store went on with no spare until I
ended the rewind by hand. No earlier test had struck twice so quickly.

Now copies and rewinds use short keepalives, and a rewind is given up when the term changes (e06a3f8). A test covers the second.

The window is wide because PostgreSQL 15 copies the whole log when it rewinds: rejoining took about 30 s with a gigabyte of it,
where a fresh copy of this small database took 5 to 9 s. A real database is far larger than its log, so rewinding stayed.

## A primary whose disk fails

PostgreSQL answers queries on a disk that is full or hung, so such a primary was never replaced.

| Option | Why not, or why |
| --- | --- |
| The primary steps down when a test commit is slow | A stall that all three disks share would cause elections, each followed by a rewind. |
| Each node flushes a byte four times a second, and only standbys with sound disks call for the election | Chosen (a894853). It takes two, as for silence. |

At 400 sessions a full disk then cost 5.4 s and a frozen file system 5.0 s, of which 3 s is the wait before a disk counts as failed.

Restarting a node while another is dead still pauses the store. If the survivor is the primary, the restarted node could safely
follow it, but etcd has no majority with which to admit a new member. That cure was not small, and I left it.

## Evidence

- A model of three logs under random writes, old disks and elections finds no loss in 3,000 schedules. It does find one if restarted nodes are trusted, or if a timeline that nobody followed is ignored.
- On real nodes, with restarted nodes trusted, the old-disk test fails with a read that goes back in time.
- After the fix, 20 rounds of random overlapping faults on PostgreSQL 18 lost nothing and always recovered unaided (`tests/replica/soak.py`, seed 3).

A deposed primary could take a vacant leader key. That was later [reproduced and fixed](bugs/replicated-store/loss-2-leader-key.md).

## A damaged disk

After a power cut one node had an empty `pg_control`. A cold start needs three votes, and a node whose database does not open cast none,
so the other two waited 204 s, until its folder was emptied by hand. A node that lacked the file altogether had the opposite fault: it voted as
empty, and two such nodes would have elected the third and lost commits without anybody deciding to.

| What counts as damage | Why not, or why |
| --- | --- |
| Any start that keeps failing | A port in use would then spend the one disk that the store may lose. With an old disk elsewhere, that loses commits. |
| Checks of our own on the control file and the log | They miss catalogues, settings and missing folders, and repeat PostgreSQL's logic. |
| The error code of the failed start | The postmaster gives `XX000` both for a bad control file and for a port in use. |
| `postgres -C` for what the postmaster reads, then a second start whose log names the process and the code | Chosen. `-C` needs no port, no shared memory and none of our settings. |

Two kinds raise no error at the start. A standby whose log ends before its tables are consistent waits for more, for ever. And with a bad catalogue the server
runs but lets nobody in. So each start is followed by one login, and a database that has kept an election waiting for 10 s is examined, once for each election.
`tests/replica/test_damage.py` does twelve harms to a real database, and all are found.

A damaged node's vote counts only while no other is empty. The files stay where they are until a copy has replaced them, so a wrong verdict can be undone by a restart.

**Left open.** A bad page in a table was not looked for [until later](bugs/replicated-store/loss-7-blank-page.md). A former primary whose log is cut
short after its last checkpoint opens, and is taken for an old disk.

## What each fault cost

The longest pause in the commits of 400 sessions, over three runs of each fault by `python -m tests.replica.pauses`. The three nodes
shared 8 cores of one heavily loaded machine. These are the store's pauses alone; the chaos runs measure what clients see.
The table does not include the check of pages at a node's start, or about 2 s of a rewind, since it was measured without them.

| Node | Fault | Longest pause, s | In service again, s after its return |
| --- | --- | --- | --- |
| Primary | Frozen | 2.6 to 2.7 | 10 to 18 |
| Primary | Killed | 2.9 to 3.4 | 22 to 49 |
| Primary | Killed, back with an old disk | 2.7 to 3.1 | 11 to 16 |
| Primary | Killed, back with an empty disk | 2.5 to 2.6 | 6 to 7 |
| Standby | Frozen | 0.1 | 0.5 |
| Standby | Killed | 0.1 to 0.2 | 12 to 15 |

A primary that freezes just after another node has rejoined can cost about 4 s. A machine so overloaded that the primary is silent for
`failover_after_s` gets a needless failover, which costs a pause and loses nothing.

## Rare cases

These limits hold in 0.4.0, beside those in the manual.

- Of three nodes, all must vote if a new primary fails while the former one is being rewound.
- A page or a part of `pg_xact` that goes bad while its node runs is found by the next check, a minute or more later. Reads of its rows get errors meanwhile. Rows that the primary overwrites in that time come back from the archive.
- While another client of the database has over 64 savepoints that write in one transaction, a new copy does not open. A node that restarts replays its log from before them. If it no longer has that log, after a gigabyte, it cannot vote, and after a power cut the store stays down. enbanc uses no savepoints. Later releases [end such transactions](bugs/replicated-store/stop-35-bounded-stop.md).
- If a page of data has a wrong checksum on the primary, no copy succeeds while the third node is down.
- A database that 0.2.0 made is checked only once a newer node has become its primary. The three records of transactions are then compared.
- After most nodes restart at once, all must vote, even though the primary ran throughout. It cannot know that they chose no other meanwhile, nor that their disks are not old.
- A slow standby saves up to twice `net.core.wmem_max` of log with each flush, or 16 MB if the node starts as root. Where that setting is 208 kB, a disk that flushes three times a second barely keeps up with 400 sessions, so raise it to 4 MB. If the other standby is lost, commits wait until this one has caught up.
- A node that has crashed flushes each of its database's files, over a thousand, before it votes. No time limit cuts that short.
- Upgrade nodes before you change their addresses. A `data_dir` with no `members.json` believes any list.
- A slow node whose log is the longest must win an election.
- A disk that is found damaged only at its node's start cannot show that another is old.
- The check at a node's start takes 0.7 s, about 6 s for each GB that the system has cached, and about 12 ms for each MB of log since the last check. The node does not vote meanwhile.
- A damaged node that wins an election rewrites its damaged tables on every node, even one that still had the page. If no archive has those rows, only a backup does.
- While one of three nodes is being replaced, losing the newcomer and an old node stops the store until that old node returns, unless the newcomer went at least about 4 s earlier.
