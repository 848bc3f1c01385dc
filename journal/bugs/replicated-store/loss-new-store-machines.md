# Suspected losses on a store node's machine

**Found by** the store tester and the reviewer, both models, by reading. The operator tester, a model, showed the first on real processes.
The tests are in `tests/replica/test_machines.py`, and each failed on 0.2.0's nodes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A disk that was mounted over `data_dir` went unnoticed, and the next election never ended. Had its database started, it would have voted as caught up. | Nothing checked that the folder was still the same. | The node exits when its lock file is no longer the one that it opened. Its supervisor starts it again, unproven. | `test_a_node_whose_folder_is_swapped_stops` |
| After a replacement, the primary still took confirmations from the old machine's name. I showed that, not a lost commit. | A standby was known by its index alone. | Its name includes when its folder was first used. The primary admits one name for each node, and a node has caught up only after it is admitted. | `test_a_machine_that_was_replaced_may_not_confirm_commits` |
| With its port in use, a sound database was copied over again and again. | Any failed start led to a copy. | It takes one copy, and only while both others hold everything. No copy replaces another installation's database, and one that is ahead is set aside. | `test_a_database_that_only_fails_to_start_is_not_copied_again_and_again` |
| When the process that ties the programs to the node was killed, the node ran on and stopped reaping. | Nobody awaited the chore that raised the error. | It is one of the node's tasks, and its error ends the node. | `test_a_node_ends_with_the_process_that_ties_its_programs_to_it` |

**Cost.** Standbys have longer names in `pg_stat_replication` and in their status. A folder that is cloned with its times keeps its name.

**Not a bug.** A store node loads its TLS files once. The manual says to restart it after a renewal, `store status` counts down the certificate that it
started with, and revocations are read all the time.
