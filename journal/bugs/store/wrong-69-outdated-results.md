# WRONG-69: a repair put back outdated results of a batch

A model that was testing the fixes to batches found it.

**How it showed.** After a repair, a cancelled line was in the output file, or a finished one read `session_deleted`. The store counted as whole.

**Cause.** A line's row changes when it ends, and differs between attempts. The repair took any copy's.

**Fix.** Its entry in the inventory keeps its digest, and only a copy with that digest counts.

**Test.** `test_a_repair_puts_back_no_outdated_result` in tests/store/test_damaged_stores.py.

**Cost.** Two more writes of an entry for each line. With only older copies the result must be written off.

**Limits.** An entry that was itself lost and made again has no digest, and takes any copy.
