# An upgrade step left redacted text published

**Found by** the operator tester, a model.

**How it showed.** After step 10, two precedents had one title, and the old one still showed a blacked-out name.

**Cause.** A precedent's id is a hash of its title and text, and the step said only to publish again.

**Fix.** The step says to withdraw it first. Titles need not be unique, so publishing cannot know what it replaces.

**Test.** None, since only the instructions changed. The tester's run that also withdrew it passed.

**Cost.** None.
