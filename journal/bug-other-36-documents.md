# OTHER-36: the documents contradicted each other, and had lost safeguards

**Found by** a model that listed 988ffa1c's promises. **Partly fixed.**

**How it showed.** Pages said "never" or "for good" where others named an exception, and nine groups of safeguards were no longer stated.

**Cause.** The manual was shortened without moving what still held.

**Fix.** The safeguards are back in a sentence each, and guarantees.md states once which faults of a server go unseen. The pages on architecture, the API, firms, drafting and the runbook now agree with the others.

**Test.** `test_the_manual_names_only_files_headings_and_tests_that_exist` checks only links and names.

**Open.** Nobody has compared the manual with the list of promises again. 0.4.0's changelog still says that lost rows "never" give a shorter text.

**Cost.** None.
