# A frozen store node died with no line in its log (not traced)

**Found by** `test_a_primary_that_crashes_over_a_bad_block_gives_way_to_the_whole_log[bin/postgres]`, twice, on a starved machine. It was not reproduced.

**A possible cause,** from reading. A killed postmaster leaves its process id behind, and `pg_ctl stop` sent SIGINT and SIGQUIT to whichever process had that id by then. A node logged neither, nor SIGHUP.

**Fix.** A node signals that id only if it is a `postgres` among its own descendants. It logs that it is stopping, names SIGHUP or SIGQUIT and stops cleanly on them, and prints its stacks at a fatal fault.

**Tests.** `test_a_process_that_has_a_dead_postmasters_number_is_not_taken_for_it` and `test_a_node_says_which_signal_ends_it`.
