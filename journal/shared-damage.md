# When every store node has the damage

A node that found a lost page set its database aside and waited to copy another's. That assumes that disks fail one by one. [One run of the tests](blank-page-trials.md#all-three-nodes-condemned) ended with all three waiting.

## The trace

The first guess was that vacuum or an insert had begun the blank page afresh and logged it. But such a page is no longer blank, and condemns nobody.
The successor's log said `could not read block 1 … read only 0 of 8192 bytes`: its file was *short*. So vacuum had cut the blank last page off, and the standbys had replayed that.

`vacuum_truncate = off` was there to prevent this. The primary set it when it examined the store, which it did on seeing the store's report change, and it looked twice a second.
The test drops the schema and makes it again. If both fall between two looks, the new tables never get the option. That last step is inferred: the failed run's database was gone.
At e3bc456, `VACUUM (TRUNCATE)` gives the failed run's very sequence: the primary, its successor 5 s later, and the third node two minutes after that.

The option is now set in the transaction that creates a table. A new primary also sets it on PostgreSQL's catalogue, which had never had it.

## The kind

Prevention leaves the deadlock in place. Two nodes with different bad pages, or one with a bad page beside an empty disk, also waited for the operator, with every row in their archives.

| Option | Verdict |
| --- | --- |
| A node asks the others to check before it condemns itself | Not built. The damaged primary would serve for a whole check longer, about 6 s a GB, in the usual case, and the log could still bring them the damage after their answer |
| A node condemns itself only while no other has | Not built. After a power cut all three check at once, and it does not help when the second disk fails later |
| Restore the archive in place of the database | Not built. Replay to the end repeats the truncation, and stopping before it loses commits |
| **Condemn as before, and take it back when the election is stuck** | Chosen. The usual case and the election's rules do not change |

A lost page says nothing against a node's log or its record of transactions, which are checked first. So a *reprieved* node votes as any restarted one does, and the longest log wins. Among equals, one with no finding goes first.
If a reprieved node wins, it rewrites the table with `VACUUM FULL`. That makes the damage the kind that the store already survives: rows that the inventory names and the archive brings back.
A reprieve ends when a check passes, or when another node leads and has passed its own. So each node is condemned at most once on the way.

`REINDEX` would satisfy the check more cheaply. But a standby that still had the page would keep rows that no index knows, beside those that the repair puts back. A rewrite leaves all nodes with the same files.

Three things had to give way, all found by reading:

- With no standby, commits wait while they hold locks. The rewrite waits for those, and the standbys' copies for the rewrite. It ends such connections.
- `VACUUM FULL` fails on a row that lacks a piece of a long value. Such rows are deleted first, with triggers off, and so count as lost.
- In a scratch copy from after the truncation, the check stopped at its first error, and the search took that for "not lost yet". The copy's indexes are rebuilt, and one that still cannot be checked counts as having lost the rows.

In one run of `test_a_page_that_vacuum_cut_off_on_every_node_comes_back`, on a shared machine, there were four elections in the 19 s after the first finding. The rewrite came at 23 s, and every row was back at 45 s.

## What remains

- Damage to the catalogue, a sequence, the log or the record of transactions on two nodes still waits for the operator. No inventory could prove such a database whole.
- The election needs every node's vote, since a reprieved node has restarted. If one is down, the store waits for it.
- The rewrite does not first ask whether the archive has the rows. If every archive has failed too, rows that only a lagging standby still had are lost, and reported as lost.

## Two full archives

In the same run `test_an_archive_keeps_to_its_size_and_its_failure_stops_no_commit` timed out. The guess was a full disk, but it failed again in two of four runs by itself, with both standbys at `archive_gb` for good.
A node asked the others in the order in which it had first heard them, and gave up at the first lack of room. Two full standbys that asked each other first never reached the primary, whose newer backup would have freed the room. The node with the newest backup is now asked first.

## On a starved machine

With half of the processor time lost to the host, and flushes of 30 to 250 ms, four tests of repair missed their 180 s.
[The repair was made quicker](quick-repair.md): on a busy machine they now take 17 to 50 s, in place of 80 to 141 s. The limits were not changed.

The test of a vacuumed page could not set up its fault on such a disk, since the standbys' log then comes through the processes that it freezes. It now wakes them once the primary's file is cut.
Another model judged that as strict, and named two races in a first version. The second follows its advice, and it did not read that one.
