# History missed a matter whose label had spaces around it

**Found by** the clients tester, a model, as a lead.

**How it showed.** A session was started with `matter=" X "`, and `history(matter=" X ")` was empty.

**Cause.** Only the start stripped the label.

**Fix.** The list and the search strip it too.

**Test.** `test_a_matter_is_found_by_the_label_that_started_it`, which failed without the fix.

**Cost.** None.

**Tried and failed.** Nothing.
