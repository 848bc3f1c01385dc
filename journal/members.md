# Changing the store's members

**Problem.** In an operator's trial of e57d2b1, run by a model, a store node could take a new name only if all three stopped, and then every gateway and coordinator needed a restart.
Five nodes were refused. With one node dead, a clean restart of a standby stopped everything for 136 s, until the dead one was replaced.

## How the members change

Only the last option was built. The others were judged on paper.

| Option | Why not, or why |
| --- | --- |
| Swap the address in a slot, and treat it as a lost disk | It spends the one disk that three nodes may lose, for the length of a copy. It cannot grow. |
| Keep the list in etcd | etcd is thrown away at each cold start, when the list matters most. |
| Keep it in the database | A node needs it before its database opens, and may have none. |
| Switch during an election | Each change pauses commits, and an interrupted one still needs both quorums. |
| A versioned file on each disk, spread with the status, and a joint step | Chosen (0316a87). It follows Raft's joint consensus, but outside the log. |

The primary takes a step once a quorum has the last one on disk, and has its log up to where that step began to govern commits. A vote names its version, and a node that knows less may not count it.
PostgreSQL has no joint quorum, so the primary uses the least `ANY k` for which every choice of k standbys is one. That also makes a commit wait only for the nearest.

Patroni stayed. It only follows the leader key, so it was not in the way, and e57d2b1's nodes can still be upgraded one at a time.
etcd's seats follow the members. A dead node that is leaving loses its seat before a newcomer gets one, or the newcomer's death would end the majority.

Clients read the list from a PostgreSQL setting, on the connections that they have. Reading it only during a search fails when the primary is the last original to go.

## The model came first

`tests/replica/model.py` runs the store's own rules on six machines. My first version **caught only one of five wrong rules for changes**, and persistent laggards made that none.
Few changes ended, and a loss needed just the right election at the right moment. So it lets changes end, and often holds, in thought, the election that best suits each node that lacks a commit.

| Wrong rule (at 0316a87) | Schedules that fail |
| --- | --- |
| Of five, one standby confirms | 42 of 500 |
| Of five, restarted nodes are trusted | 318 of 1,000 |
| No joint step | 58 of 500 |
| A step does not wait for the last to be on disks | 53 of 500 |
| Votes do not name their version | 5 of 500 |
| Joint commits wait only for the old voters | 3 of 500 |
| A step does not wait for the log | 3 of 3,000 |

It also found two stalls in my own rules, both from a damaged standby's note of how far it had got. Among five, I counted the primary's lost disk twice (6 of 2,000).
And after a primary has left, its standby can be ahead of every voter though no disk is old (1 of 6,000), so the note is now dropped when a voter goes.

## The 136 s

A restarted node needed both others to give it a seat in etcd. Without a majority there, Patroni demoted the primary. And a restarted node's vote counts only if all vote.

Letting it follow the surviving primary is unsafe, although [failover.md](failover.md) says otherwise. That primary may have been cut off while the other two went on, and the restarted disk may be from before that.

| Proof that a disk is not old | Why not, or why |
| --- | --- |
| A mark of a clean stop | A copy taken while the node was stopped has it too. |
| A token in the machine's memory | It does not outlast a reboot. |
| A token with every peer | A copy could resume a second time, at another peer. |
| A token with one peer, honoured once | Chosen. etcd's files are parked with it, so the seat stays too. |

It is used only when the majority cannot spare the node. A crash leaves no token, so that still needs the third node, or five.

## Two of four seats

A newcomer first took its seat in etcd as soon as it was named. With four seats a majority is three, so for the length of a copy, losing it and an old node stopped the store, although two of the three voters ran.
Unseating a silent newcomer took the primary about 4 s, and needed that same majority.

`test_a_change_outlives_its_command_and_its_primary` timed out once. Its logs show no unseating, and etcd timing out at both survivors.
At cd7792a a model forced the suspected order under load: it waited for the fourth seat, froze the newcomer, and killed it with the primary. All three trials stood still until nodes were restarted, 15 s later.

| Who returns (one trial each) | Ten more commits |
| --- | --- |
| The newcomer | Not in 35 s: a new seat needs the majority that is missing. They came 4.6 s after the primary was started too |
| The primary | After 15.0 s. The survivors give up their seats after 10 s, and all found etcd again |
| Both | After 5.0 s |

Nothing acknowledged or shown was lost.

| Option | Verdict |
| --- | --- |
| An etcd learner until it votes | Not built. etcd 3.4 allows one, and growing to five has two. A learner also serves no transaction, so it would need the others' etcd anyway |
| Unseat the leaver first | Not built. With two seats, one fault stops the store |
| **No seat until it votes** | Chosen. It is a *guest*, which calls the others' etcd. At the joint step it takes a learner's seat and promotes it, and the primary waits for that before it drops the old voters |

A guest's Patroni could get a stale answer and follow a deposed primary again, so a guest casts no vote with its log. That and the primary's wait only delay steps, as the model's schedules already do. No rule of the model changed.

Two first attempts failed. Given all the voters' addresses, Patroni stayed with a dead one, so it now gets one, and is restarted alone when that changes. And a newcomer that started after the change had begun took a seat by its own list, before it had adopted the real one.
`test_a_newcomer_without_a_vote_can_be_lost_with_the_primary` holds a change at that step, and then kills both.

**What cannot be closed.** Once the newcomer has a vote, it and the primary are two of the three new voters, and no order of seats lets a store outlive that. Also, etcd changes one seat at a time, so from three to three
it must pass through two or four. Two fail at one fault. Four fail at two, of which only the newcomer with the leaver would have left the store its joint quorum. Four lasted 0.3 and 0.4 s in two replacements, by the nodes' logs.
No test aims a fault at that moment.

## Measurements

The longest pause in the commits of 20 sessions (`tests/replica/load.py`), three times each, on loopback, just after 9cd868f. The machine's 32 cores had a load of up to 145.

| Event | Longest pause, s | Whole procedure, s |
| --- | --- | --- |
| Replace a standby | 0.1, 0.2, 0.4 | 7 to 34 |
| Replace the primary | 2.7, 2.7, 2.7 | 8 to 31 |
| Three to five | 0.2, 0.4, 0.6 | 11 to 66 |
| Five to three, keeping the primary | 0.1, 0.2, 0.2 | 2 to 7 |
| Of five, the primary and a standby freeze | 2.5, 2.6, 3.1 | |
| One of three dead, the standby restarts | 2.7, 2.7, 3.6 | |
| One of three dead, the primary restarts | 4.1, 4.9, 5.8 | |

`python -m tests.replica.soak` lost nothing in 12 rounds with `--nodes 5 --seed 2`, nor in 14 with `--changing --seed 1`, which went through 33 machines.
The first run of the latter crashed a node: it reaped a child for which one of its own threads had just waited (9cd868f).

One fault trial found no election within 40 s after a node woke from a long freeze, and left no logs. Four more runs passed. By reading, I found that one failed read of etcd after a freeze of 10 s
made a node give up its seat. That is mended, but I cannot say that it was the cause.

**Not measured:** sites that are apart, and changes with a large database.
