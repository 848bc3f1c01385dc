# LOSS-62: a node's folder did not restore just after an election

**Found by** a model that restored archives of 0.4.0, and repeated by another on real nodes.

**How it showed.** All nodes were killed just after a cold start. Two of the three folders were refused, with "its log cannot be read beyond". `--at` could not reach the later commits either.

**Cause.** The node had entered a timeline whose history it had yet to archive, and the restore took the archive's newest. By its code, 0.4.0 left those commits out in silence. The check for gaps turned that into a refusal.

**Fix.** The restore follows the last timeline that the node's own log has entered, by the rule that the node uses as it starts. The same three folders then restored.

**Test.** `test_a_nodes_folder_restores_while_it_runs_and_just_after_an_election`.
