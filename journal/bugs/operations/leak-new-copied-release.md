# A refused release lived on in drafts and backups

**Found by** a tester of 0.3.0's fixes, a model. The backup was its lead from reading.

**How it showed.** A release was written, got 504 and was undone. A draft made in between had copied it, and its continuations sent the name. A backup made in between brought it back, though the record of removals erased its session.

**Cause.** Undoing removed only the matter's row. A draft's copy did not say whose it was, and had replaced the Hide.

**Fix.** A session keeps what a matter keeps: the Hides, and beside them the releases with their requests' names. Undoing leaves a tombstone under that name. A continuation passes over the releases that have one, and a restore erases their rows. The schema is the same.

**Tests.** `test_no_copy_of_a_refused_release_frees_its_term` in `tests/store/test_choices.py`, and `test_a_refused_release_that_a_backup_caught_stays_undone` in `tests/store/test_restores.py`.

**Cost.** One more read in a continuation that inherits a release. A draft keeps only as many releases as it needs. If it kept the refused one, and she confirmed another, a continuation outside that matter may hide the term again. A draft that had the term while the release stood has sent it.

**While a continuation waits.** A model saw from reading that the tombstones were read only when the request came. If the release was undone while it waited, it still sent the term. The write is now refused if one has appeared, and the request is masked again. `test_a_release_that_is_undone_while_a_continuation_waits_frees_nothing` failed without that. It costs one more statement in such a write.

**Tried and dropped.** Not copying a matter's releases at all was weighed. A line of drafts outside the matter would lose the confirmed ones.
