# A test of the page raced the page's own reload

**Found by** a run of all tests.

**How it showed.** `test_signing_out_ends_every_tab_even_one_that_is_elsewhere` failed once with `net::ERR_ABORTED`.

**Cause.** After a sign-out the page loads itself again. The test went to the same address without waiting, and one load aborted the other.

**Fix.** The test waits for the sign-in form. Its assertions are unchanged.

**Test.** That test. The race was not reproduced on purpose.

**Cost.** None.

**Tried and dropped.** Nothing else was tried.
