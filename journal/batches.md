# Batches that keep a session's promises

## The problem

OpenAI's batch API has three stores of text: the input file, the requests, and the output file. Here only sessions had rules for deletion,
restores and damage. A file that kept a deleted session's prompt would break them, and so would a line that ran again after its session was deleted.

## Options

Only the last of each group was built. The others were ruled out on paper.

| Question | Option | Why not, or why |
| --- | --- | --- |
| Once only | An idempotency key for each line | A key is free again once its session is deleted |
| | A cursor that moves with each session's write | It puts all of a batch's writes in one line, and knows nothing of deletions after a backup |
| | The session's id follows from batch and line | A repeat meets the session or its tombstone. Two gateways may run one batch, so the lease is only a hint |
| Erasing a line | A table from sessions to lines | A backup from before the batch has the line but not that row, so a restore would keep the text |
| | The id spells the file and the line | A trigger needs the tombstone alone. Such ids have 40 digits, not 24 |
| Output | Written when the batch ends | A second copy to erase and to check |
| | Made from the sessions at each read | 10,000 lines cost 1.7 s of the gateway's processor on SQLite, and 3.5 s on PostgreSQL |
| Deleted files, cancelled batches | A table of their own | Records of removals, and the comparison of backups, would each need to learn it |
| | Rows of `tombstones` | Both carry those already. The 200 MB behind one go afterwards, in short writes |
| Lost rows | Counting, as for a text's pages | An erased line and a lost one would look alike |
| | An inventory entry for each piece and result | Checks and repairs need no new code. Those rows never change, so any copy will do |

Two results may surprise. Deleting an output file deletes its sessions, since they are its only text, and so blanks their lines in the input.
And a restore takes batches from the backup even if a later state is at hand: that one's batch would be complete, with sessions missing.

Masked lines start one at a time. Side by side, short lines overtook a long one before them, and sent the firms a term that it hid:
`test_a_hide_holds_for_later_lines_and_the_output_has_the_real_words` fails that way.

## Measurements

All are single runs on a shared machine of 32 cores, so they are rough. Feeding, at `28a220e`, with a load average of 30 to 43: one gateway, prompts
of 320 characters, no cap on those waiting, and nothing written.

| Lines a second | SQLite | PostgreSQL |
| --- | --- | --- |
| One at a time | 248 | 61 |
| Waves of 64, with 8 writes at once | 1,401 | 401 |
| The same, all with a `matter` | 480 | 101 |

The store writes one user's sessions with matters one after another. With 3,000 waiting, running the batch took 0.4% of a core more than leaving it on SQLite, and 1.1% on PostgreSQL.

The first version sent a wave's 64 writes at once, into a pool of 10 connections. Beside it, on PostgreSQL, the median submit went from 33 to 74 ms. Hence the 8,
whose own gain was not measured.

A wrong guess: 10,000 lines of two tokens ran at only 90 to 150 a second on three firms, and the feeding was blamed. But about 460 were waiting
throughout, and at most 25 running. The queue's reviews set that pace.

A file of 50,000 lines and 198 MB through the stock client, at `b4333bc`, with a load average of 70 to 100. The slowest submit beside any of these took 0.4 s.

| Seconds | SQLite | Replicated |
| --- | --- | --- |
| Upload | 27 | 32 |
| Download | 9 | 17 |
| Cancel, which reads every line for its `custom_id` | 67 | 98 |
| Delete | 6 | 19 |
| The gateway's memory, MB | 173 to 191 | 175 to 214 |
