# LOSS-29: the last copy of rows or commits was given up unasked

**Found by** a model, by reading.

| Cause | Fix | Test |
| --- | --- | --- |
| A damaged winner rewrote its table on standbys that might have the only good page | While such a node runs, it rewrites only if its archive has a usable backup. Otherwise the status asks for those disks to be moved aside | `test_a_table_is_not_rewritten_over_the_only_copy_of_its_rows` |
| After a restart, a log that was cut short passed for an old one, and a damaged disk could not show that another was old | The pulse, which is flushed anyway, records how far the log was flushed and followed | `test_two_logs_that_were_cut_short_do_not_pass_for_old_ones` |
| A standby that returned with commits that had been given up was rewound | Among three nodes it keeps its database, and the status says so until that is removed | `test_a_disk_that_returns_with_commits_that_were_given_up_is_kept` |

All three tests fail at 988ffa1c.

**Cost.** Two logs that are cut short now wait for the operator, even if the third is whole.

**Left.** Each of these takes more bad disks than the store promises to survive. Nothing verifies the backup's files before a rewrite. The pulse is up to 0.35 s old, or 8 s on a very slow disk.
A former primary, or a standby among five, cannot tell which of its log was confirmed, and is still rewound unless its timeline is the later one.
