# A file of log that was cut short passed for a missing one

**Found by** a tester of earlier fixes, a model.

**How it showed.** One disk had an old file of log cut to half or to nothing, and a blank in `pg_xact`. It won the election. All 20 confirmed keys were gone, and a revoked one worked.

**Cause.** [The check of `pg_xact`](loss-new-blank-outcomes.md) took every internal error of PostgreSQL but two for missing log, which [is no damage](loss-new-recycled-log-condemned.md). A short read is such an error.

**Fix.** Each error of the log's reader now has a verdict.

| Error | Verdict | Why |
| --- | --- | --- |
| A short read | Damage | PostgreSQL gives a file of log its full size before its name, and a finished copy has whole files |
| An I/O error | Damage | It already was in a node's own check. Now it is in the check of a copy too |
| A bad record or page header, or no valid record | Damage, whatever its code | The code comes from the last system call that failed |
| A missing file | No evidence | A sound node recycles them |
| A place beyond the log's end, a record too large to describe, or a failed read that names no fault | No evidence | Nothing shows that a sound node cannot have these |
| No memory, too many open files, no permission | The check is tried again | They are the machine's troubles |
| A conflict with replay | [The query is tried again](stop-new-log-reading-restarts.md) | |

**Test.** In `tests/replica/test_vouching.py`, both cases of `test_a_node_whose_old_log_is_cut_short_is_condemned` and four of `test_each_error_of_the_reader_of_the_log_has_its_verdict` failed without it. The second uses a stand-in for PostgreSQL.
With the tester's script, cut to half and to nothing, that node is now condemned and no key is lost.

**Cost.** A node whose old log alone is cut short copies the database.

**Tried and failed.** Nothing.
