# A release is undone after more than 32 Hides of one term

**Found by** a tester of 0.3.0's fixes, a model.

**How it showed.** A program hid one term in 33 drafts of a matter. She released it and continued the first draft, and the matter hid it again.

**Cause.** A term keeps its last 32 stamps, so that its row stays small. The release has forgotten the first Hide.

**Fix.** A matter takes in its drafts' Hides in the write that makes them. Once a term's stamps there are full, the matter speaks for its drafts, and their own stamps are not read (`unforgotten` in `gateway/masking/choices.py`).

**Test.** `test_a_release_holds_however_often_the_term_was_hidden` in `tests/store/test_choices.py`, which failed at 33 without the fix.

**Cost.** None.

**Left open.** A draft with no matter, or another, that inherited the forgotten Hide still hides the term again, until she releases it once more: `test_a_release_holds_against_an_old_copy_of_a_hide_outside_its_matter` is an expected failure. A stamp does not say where it was made, so that Hide looks like one that the matter never saw. Stamps that name their matter would mend it, and were not built.

**Tried and dropped.** Two ideas were weighed. With no limit, a program that sends its Hides with every request makes each slower than the last. A release of everything older than its stamps would free a Hide from another matter.

A later model weighed two more, and built neither. If a stamp names its matter, a matter that is deleted and made again under that label speaks for Hides that it never saw, and a release there frees them. That trades a needless Hide for a leak. Keeping each forgotten stamp in a table that is only looked up would be exact, but needs a migration, and a place in backups, restores and deletions.

One fix was then built and undone: a matter whose stamps are full spoke for every draft that is continued in it. The open test passed. But a Hide that was made outside the matter, and that its release never saw, was freed too, and the term was sent. `test_a_matter_with_many_hides_does_not_release_one_that_it_never_saw` failed with that change, and now guards against it.
