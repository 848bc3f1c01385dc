# A second fault during each of the store's procedures

A model that had written none of it followed the manual for [the off-site archive](offsite.md) and [changes of members](members.md), on real processes, from 84abe7d.
A writer made sessions and keys throughout, deleted and revoked half of them, and noted when each step was confirmed. Each store, live or restored, was compared with that record up to the moment that it claimed.
Each row is one trial, on one machine with a load average of 60 to 180.

| Procedure | Further faults | Result |
| --- | --- | --- |
| Restore from MinIO | The site dies as soon as a new primary's history file arrives. The command is killed, and on its second run the new store's primary is | Whole, to 2.4 s before the loss. No process or scratch file is left |
| Lose the restored store, which kept the old bucket | | Its status had exited with 1. The second restore gives and names the first's moment, so the later commits are gone |
| Start empty nodes beside a survivor | The survivor's disk is old. Then the site dies | **58 sessions lost from the archive, and 24 deleted ones back** |
| `--at`, off site and from a standby's folder | The primary is lost with its disk just after the deletion | Both whole |
| `undelete` of 380 out of 400 | The command is killed, then the primary. 20 are deleted again, and then come a repair from the copy, a restore with `--removals`, and the site's loss | Just the right 360 each time |
| Replace a dead node | The power fails, and only the removed node and an old disk start | No primary until the members return. Whole |
| Replace the primary | It freezes at the joint step, and wakes afterwards. Then the site dies | Whole, and so is the archive |
| Three to five and back | The primary loses its disk at the joint step, and its successor at the last. A removed node gets an old disk. The power fails, and takes another disk | Whole |
| `--force` | The primary that was given up wakes, while the only other holder of the last commits is down | Whole |
| Replace two nodes | The third gets the new list early, and restarts | **A second primary, and a confirmed key lost** |

## Old disks buried the archive

The survivor's history forked from the archive's, so it was taken for a successor. A restore follows the newest history, even with `--at`, and named a moment whose commits it lacked. The status showed no problem.
That was on purpose, for a store that had lost two disks. But the archive was then the only place with those commits, and that is what it is for.

| Option | Verdict |
| --- | --- |
| Let a restore choose its timeline | Not built. Nobody would know to ask, and the old branch would expire |
| Compare the fork with all the parts, as a restore reads them | Not built. That is up to 64 requests in a failover, which already takes 6 of the 10 s |
| **Compare it with the last part, and refuse to ship** | Chosen. Two requests. Only confirmed log is shipped, so a rightful successor always passes |

Reading that code showed a second way in, which the test then confirmed. Disks that were copied while the store was stopped begin the same timeline at the same place each time, and overwrote the archive's parts.
A timeline has one primary, so a node now refuses one that the archive knows and that it did not put there. The first trial then lost nothing.
The price is that such a store has nothing off site until the operator chooses.

## An edited list made a second store

A list that the disk did not know was taken for a move of all nodes. With two empty newcomers, the restarted node had every vote of its list, while the other two went on serving.
The manual said to leave its settings alone, but a tool that gives every machine the same file would not.

Asking the former members first would fail in a partition. So a node now records even its first list, and one that keeps its address ignores an edit that drops a majority.
The same trial then kept one primary, and the command finished the change. `enbanc up` picks new ports at each start and might repeat one, so it deletes the record.
An empty disk remembers nothing, so three empty nodes with one list still make a new database. This guard [missed a node whose own address changed](moving.md).

## A reader stuck on a standby

This turned up by chance. A client that was idle through a failover dialled its former primary, by then a standby. PostgreSQL refuses the barrier there with an internal error, so the read failed and the client looked for no other node.
The barrier now begins with a call that is refused as read-only.

## Tests that others had changed

| Change | Verdict |
| --- | --- |
| The lawyers retry `draining` | As strict. The manual promises that code, and the waits and tokens are checked as before |
| Indexes are rebuilt, and empty last pages dropped, before the harm | As strict. No assertion changed, and both make the fault land |
| `answers` ignores `place`, and now `wait_s` | Needed, but a repaired session could have stayed queued for ever. `recovers` now waits until none is |
| Requests are held up before they are saved, and no longer in the queue | As strict for that race, but nothing then queued across a revocation or a change of roster. Two new tests do, and found no fault |
| The model of elections, for five nodes and changes | As strict for three: the same seeds, weights and faults, and it must catch the same weaker rules |

## Left

[Rewriting a table](shared-damage.md) still does not ask the archive first. Keeping the winner's old files would not help, since the rows are on a standby, which drops its files as it replays.
Each node would have to keep them, no command could read them, and deletions would not reach them. The manual states the limit.

No trial cut the network between nodes, or made the bucket fail during a restore.
