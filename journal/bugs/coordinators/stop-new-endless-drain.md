# A server did not finish draining beside a slower twin

**Found by.** A second core tester, a model.

**How it showed.** With 0.14 s of text to read, a server still ran 25 s after SIGTERM. Its twin's passes took ten times as long.

**Cause.** The leaving server stood in until the new home was reliable, and a lastingly slower one is always late.

**Fix.** It is released once the new home has read the text and is not overdue. The tester's server now exits in 0.6 s.

**Test.** `test_a_server_that_is_leaving_is_emptied_though_its_twin_is_always_late`, which failed without the fix.

**Cost.** The sessions run at the slower server's pace sooner.
