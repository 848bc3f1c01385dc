# Where a repair's time went

**Problem.** On a starved machine, [four tests of repair](shared-damage.md#on-a-starved-machine) missed their 180 s. In one trace a minute passed before the search of the archive began, and its first copy took 48 s.

**Method.** Each step was timed in the nodes' logs, on a shared 32-core machine whose load varied from run to run. The database has about 30 MB. So the figures for one step are ranges from traces, and no controlled trial.

## The causes

| Cause | Change | Its own gain |
| --- | --- | --- |
| The check of pages made nine round trips for each of 400 relations. With shared damage a repair waits for 13 checks | One statement clears 40 small relations. Any doubt or error sends them the old way | About 3 s a check, to 0.6 to 1.2 s at four times the load |
| Each statement of the check for lost rows was followed by a replicated commit, and each merge made two checks | `Database.peek`, and one commit at the end | Over a hundred commits to one. A check takes 0.1 to 0.6 s, at times 2 s |
| Each merge rebuilt the store's indexes again, and began with a check | It is told what the last merge left | Not timed alone. A merge takes 0.3 to 0.9 s |
| pgBackRest flushes each of over a thousand files in turn, and has no option against it | A small copy goes in memory | With copies forced onto the disk, two repairs took 48 s each, against 17 to 22 s at a somewhat lower load |
| The log was bisected by bytes, down to one record for an open session | It is first bisected at *landmarks*: a page begun afresh, a rewrite's commit, a truncation | An open session's tail: 20 copies and 54 s, to 6 copies and 23 s |
| A new primary heard no report during its check at leisure, which rests nine times as long as it works | A report or a request ends that check | Not timed alone. It cut off checks that had run for 14 to 16 s |
| `initdb` and `pg_basebackup` flush their files in turn | 32 at once | With 30 to 250 ms added to each flush, making a database took 34 s. Before, it had not ended after 120 s |

Seconds from the fault until every answer is right and all three nodes are well:

| Test | 3ee4967, load average 13 to 72 | After, three runs, load average 47 to 87 | After, with slow flushes |
| --- | --- | --- | --- |
| Five tables' blank pages | 90 | 17, 21, 20 | 29 |
| A blank page of `live` | 141 | 19, 22, 20 | 22 |
| Vacuum cut a page off everywhere | 80 | 41, 38, 50 | 51 |
| Three damaged disks | 77 | 26, 35, 37 | 104 |
| One damaged and two empty | 127 | 46, 47, 31 | 83 |

Only the third run has the last correction of the landmarks, and the slow run has only the first. In that run a preloaded library added 15 ms to each flush of the log, 4 ms to PostgreSQL's others, and 30 to 250 ms to every other program's.
With 30 to 250 ms on all, the tests' gateway counts itself cut off before the fault is made. At a load average of 100 and more, an earlier version took 64 s for the vacuumed page.

## Wrong guesses

I expected the copies to be most of it. With shared damage, the check of pages was half.

[The first design](archive.md#finding-the-moment) rejected reading the log, since no record proves a loss. That still holds: a landmark only chooses the next copy, and bytes are bisected when none is left. That was needed, since landmarks missed in four ways:

- A read of the blank page marks the index's entries dead, and an image of that index page reaches the log *before* the page is used again. The copy still had the rows, and its check missed them. Its indexes are now rebuilt first.
- The creation of a table's present file is too late for long values, which are rewritten twice. The commit of any rewrite is now the landmark.
- A primary that was copied after the backup lacks the early log. It is asked again for each narrower part.
- `pg_walinspect` cannot begin in the blank end of a file that was closed early.

## Two losses, found by reading

Only a session's row shows that its text is lost too. `tests/replica/test_search.py` fails without either fix.

- If the text went first and the row later, a copy from after both seemed not to have lost the text yet. The search went the wrong way, and reported that the archive lacked it. The copy is now given the row before it is checked.
- Whichever copy brought the row back also gave an open session its tail, which could lack confirmed tokens. The tail now gets a search of its own.

## Not built

| Option | Why not |
| --- | --- |
| `eatmydata`, or a filter of system calls, around pgBackRest | It would serve large copies too. But it is a new program on every node, or a hand-written filter for each processor, and the number of files hardly grows with the store |
| One hot standby, rolled forward | It cannot be migrated or reindexed, and bisection also goes back |
| `recovery_init_sync_method = syncfs` | It waits for all else that is written to that file system, and before Linux 5.8 hides errors |

## What remains

- PostgreSQL flushes every file in turn when it starts after a crash or a copy: 9 to 14 s at 4 ms each. A standby that takes over 5 s is stopped and started again, and so pays that two or three times. It is most of the 104 s above. [It now pays once](slow-recovery.md).
- A rewrite can fail on a long value's missing piece, and then waits 5 s. That was seen once, and the repair went on.
- A gateway reports what a request met only after its own check at leisure has ended.
- Repairs are still timed only on small stores.
