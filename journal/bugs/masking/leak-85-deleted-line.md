# LEAK-85: deleting a line's draft took its Hide from the batch's later lines

**Found by** a tester, a model, on a real cluster.

**How it showed.** Line 1 hid a term in a matter. She deleted its draft while the batch ran, and a later line of that matter sent the term (3 of 3).

**Cause.** The matter ended with its last draft, and the batch did not know that it had relied on it.

**Fix.** A line's result notes where it hid terms. A later line starts only while that matter lasts, by a guard in its write, and otherwise fails with `earlier_hide_failed`. With no matter, it fails if it has sources and such a line's session is deleted.

**Test.** `test_a_line_does_not_outlast_the_hides_of_an_earlier_one`. The tester's script passes.

**Cost.** One more read for each such line.
