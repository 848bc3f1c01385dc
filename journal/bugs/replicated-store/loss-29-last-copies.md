# LOSS-29: the last copy of rows or commits was given up unasked

**Found by** a model, by reading.

| Cause | Fix | Test |
| --- | --- | --- |
| A damaged winner rewrote its table on standbys that might have the only good page | While such a node runs, it rewrites only if its archive has a usable backup. Otherwise the status asks for those disks to be moved aside | `test_a_table_is_not_rewritten_over_the_only_copy_of_its_rows` |
| After a restart, a log that was cut short passed for an old one, and a damaged disk could not show that another was old | The pulse, which is flushed anyway, records how far the log was flushed and followed | `test_two_logs_that_were_cut_short_do_not_pass_for_old_ones` |
| A standby that returned with commits that had been given up was rewound | Among three nodes it keeps its database, and the status says so until that is removed | `test_a_disk_that_returns_with_commits_that_were_given_up_is_kept` |

All three tests fail at 988ffa1c.

**Cost.** Two logs that are cut short now wait for the operator, even if the third is whole.

## The rest

| Cause | Fix | Test |
| --- | --- | --- |
| A rewrite relied on a backup that was only listed | The archive is read back first, and its log must reach the present file | `test_an_archive_is_read_back_before_a_rewrite_relies_on_it` |
| A damaged node that restarted, or missed one poll, no longer held the rewrite back | It counts until it is heard with other files, mended, or condemned | `test_a_damaged_copy_counts_while_its_node_restarts` |
| A former primary, or a standby among five, could not tell which of its log was confirmed, and was rewound | Each node notes in its pulse how much a quorum has, and compares that with the primary's own history. This replaces the rule for three | `test_a_disk_that_returns_with_commits_that_were_given_up_is_kept`, `test_a_node_knows_how_much_of_its_log_a_quorum_had` |
| A history that skipped the node's timeline, or began another of that number, passed for including it | The forks must agree, and the reign too if the numbers are equal | `test_a_history_that_lacks_confirmed_log_is_known`, `test_a_disk_confirms_nothing_on_another_timeline_of_the_same_number` |
| A copy that lacked room removed a database that was kept for its commits | That one stays | None |

**Cost.** A rewrite beside another damaged node waits until the whole archive has been read.

**Limits.** Each takes more bad disks than the store promises to survive. The pulse is about half a second old, or 8 s on a very slow disk. A node learns that a commit was confirmed only after its client may have, so closing that gap takes a second round for each commit.
Forks and reigns proved [too little](loss-55-twin-timelines.md) to tell two timelines apart.
