# LOSS-52: a restore from a node's folder took a bad block for the end

**Found by** a model that attacked LOSS-45's fix.

**How it showed.** 1,000 of 1,002 users were gone and a revoked key worked, with exit status 0.

**Cause.** The replay was held only to the archive's end, and not to that of the node's own files.

**Fix.** It must come to the last page that the node wrote, unless all the rest is one torn record. A bad block in a record that reaches that last page cannot be told from the end.

**Test.** `test_a_nodes_folder_gives_the_log_that_its_archive_had_yet_to_take`.

**Cost.** A power cut that wrote a later page and not an earlier one also makes it ask for `--at`.
