# Trying to break the inventory and the archive

A model that wrote neither ran three firms with twelve lawyers' drafts, an operator's enrolments, revocations and precedents, and two readers, who compared each answer with what had been confirmed.
It blanked pages of the running primary in 28 rounds, some with a vacuum or a failover, and deleted rows of SQLite by SQL in 16. Each round had to end with every fact right, unaided on the replicated store.
Reads of lost rows held, but for two cases. **Writes** were the gap: the design had asked only what a read sees.

| Found | By | Fix |
| --- | --- | --- |
| Once a blank page was used again, a write by key reached another's row, in 12 of 16 tables. A sign-in returned **another user** | Reading, then `test_stale_indexes.py` | Writes recheck the row as reads do. The test tries each table |
| `DELETE FROM session_scopes` fired the trigger that erases Hides, and no copy was then accepted | SQLite's last round | Only a tombstone erases a scope |
| If one session's reference was lost when the last other session of its scope was deleted, its **Hides were erased for good** | Reading, then `test_lost_references.py` | Each reference has an entry in the inventory, and a scope goes only when neither is left. A restore first rebuilds references from the sessions' rows |
| A write that finds no row on a blank page changes only the inventory. The standby then takes over *with* the page: a **revoked key worked again**, and an ended session stayed at 503 for good | Two rounds that never recovered | `store/missed_writes.py`. A key's entry is read with it. Withdrawals and the admin's deletions refuse a lost row |
| An upsert likewise left two rows with one key, and every repair then failed in `REINDEX` | Reasoning from the last | A new primary keeps the newer row, and checks its indexes |
| The primary had dropped an index's entry for the blank page, so the successor's list lacked a session that the proof found by id | One answer | The proof compares the inventory with the list itself |
| A restore took a later state's lost tombstone for no deletion, and its lost precedent for a withdrawal | Losing each table before a restore | Copies take such rows from the inventory |
| A key that was lost between its check and the session's write gave 401 | Nine answers | That path proves its reads too |

Two other designs for missed writes were not built. Logging the blank page, so that every node loses it and the archive alone repairs, would spare the usual failover but not one after a crash.
Refusing every such write would stop a whole batch of commits for one session's ending, and would delay a revocation.

Nor were two for lost references. Searching each session's `scopes` column at a deletion would read all of her sessions every time. A count in the scope's row would have to be made anew by each restore.

With a file in place of all three archives, 2.2 GB of log went by under load with no commit lost, each node's folder stayed under 1.9 GB, and `store status` exited with 1. The archives were back 15 s after the files went.
A standby that returned with no seal and a wrong outcome, just as the primary died, did not lead, and copied again.

Stores, backups and records of all four releases, with open, masked and deleted sessions, opened whole in place and through a restore, on SQLite and on the replicated store.
Schema 7 took 0.8 to 1.8 s on SQLite and 2.7 to 4.8 s on the replicated store, for 10,000 sessions of 60 words that 0.3.0 had made, a third of them masked. Those are three runs each, on 32 cores with a load average of 48 to 126.

## Are the changed fault tests as strict?

| Test | Verdict |
| --- | --- |
| The two raw queries of `test_pages.py`, now `test_lost_pages.py` | Stricter, since it demands every answer and equal counts on all nodes. But the first answers after the harm, the old test's very point, were not compared. They are now |
| `test_a_record_that_nothing_vouches_for_is_not_trusted`, and the record that ends in a later timeline | As strict. They were expected failures. They now accept "unverified", but go on to demand that another seal condemns the wrong bit |
| The other tests of outcomes | The same assertions after a trusted first seal, and three more that the result is verified or not |
| The model of elections | The same seeds and faults. Its upgrades from 0.2.0 went with nothing in their place, so [a guard and its test](bugs/replicated-store/loss-3-timelines.md) were added |
| The model of choices | Wider, but it had dropped lost writes, lost answers and late landings. They are back |
| Restores and damaged texts | As strict. The two deleted tests were of mechanisms that are gone |
| Upgrades | `test_stores.py` lacked 0.3.0, and has it now |

## Left

- Pages of text that a deletion missed stay on the successor's disk. No read or backup reaches them.
- A search could miss a session just after such a failover, and a lost user stopped backups. [Both were mended later](inventory.md#a-proof-must-look-at-the-answer).

## All three nodes condemned

In one of three full runs of the tests, at dc94486, `test_a_primary_that_has_lost_a_page_makes_way_at_the_first_read[blank]` never got a primary again. Node 2 counted as damaged, node 1 did 14 s later, node 2 again 3 s after that, and node 0 two minutes later.
All said that page 1 of `pages` was blank or missing while its index led to it. Each then waited for another's disk, and the tests that share those nodes failed too.
[The cause and the design that followed](shared-damage.md) have their own entry.
