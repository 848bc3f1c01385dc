# LOSS-60: a disk that was copied without its files' times forgot what it had confirmed

**Found by** a model, by reading. Another reproduced it on real nodes.

**How it showed.** The only two disks with a commit were copied as `cp -r` would, and the store went on without them. When a copy came back, it did not keep that commit in `postgres.damaged`, as its original would have.

**Cause.** [The note](loss-29-last-copies.md) of how much log was flushed and confirmed was tied to the database by two files' times. A node also deleted the note as it started, and wrote it again without a flush.

**Fix.** The note names a random tag, which is an empty file in the database's folder. Each copy or rewind from another node gets a new one. A start replaces the note in one step.

**Test.** `test_what_was_confirmed_is_recalled_by_a_copy_of_the_disk_and_by_no_other_database`. The scene above was rerun on real nodes, and both copies kept the commit.

**Cost.** Two more flushes at each start.
