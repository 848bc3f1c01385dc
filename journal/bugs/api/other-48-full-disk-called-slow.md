# OTHER-48: the status called a full disk slow

**Found by** a model that followed the runbook, and repeated by another with SQLite on a small file system.

**How it showed.** Nothing could be saved, and the status said "The store is slow".

**Cause.** That line goes only by how long text waits to be saved, which is the same for both.

**Fix.** It says "slow or cannot write". The alerts WritesFailing and NothingCommitted already told the two apart, and a store node names its own full disk.

**Test.** `test_a_store_that_saves_nothing_is_not_just_called_slow`.

**Cost.** None.
