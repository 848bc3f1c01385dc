# STOP-82: a restore from a running node's folder was refused as damaged

**Found by** a tester, a model. 0.4.0 restored such a folder.

**Cause.** The check for a gap compared the replay's end with the node's log as it was afterwards, which had grown.

**Fix.** The log's last page is noted before any file is copied.

**Test.** `test_a_nodes_folder_restores_while_it_runs_and_just_after_an_election`.
