# LEAK-86: a prefill that landed during its source's deletion survived

**Found by** a tester, a model, on a real cluster.

**How it showed.** Both requests succeeded, and the prefill kept the deleted text and its matter's releases for an hour (49 of 140, with the delay tuned).

**Cause.** A deletion listed her prefills only before its write.

**Fix.** It lists them again afterwards, with the holders of only their names in that matter.

**Test.** `test_a_prefill_that_lands_during_its_sources_deletion_goes_too`.

**Cost and limit.** One more read for each deletion. A prefill that lands still later counts as sent after the deletion. One that a fault spares goes within its hour.
