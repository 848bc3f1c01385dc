# After failovers, a sound node looked for its log under the wrong timeline

**Found by** a tester of earlier fixes, a model, as a lead.

**How it showed.** Nodes that had all their log said that a file of it had been removed, and so took `pg_xact` on trust. No loss was seen.

**Cause.** `pg_walinspect` reads a query's first record twice. If that record crosses into the next file, where a later timeline began, PostgreSQL keeps that timeline as it goes back. It does so only if that timeline has ended, in a later file.
Each query began at the last record of the one before.

**Fix.** It now begins at the last record that lies within one file.

**Test.** The case `earlier` of `test_the_log_vouches_across_a_record_that_ends_in_a_later_timelines_file` failed without it, on real nodes.

**Cost.** A few records are read once more.

**Left open.** The first query begins at the seal, and the first record there may be such a one. That takes a checkpoint that began just before it, and two failovers before the next check. The case `at that record` is an expected failure.
No fix was tried for it. Beginning a page earlier was considered: it finds the same record if the one before is long, and may need a file that a new copy lacks.
