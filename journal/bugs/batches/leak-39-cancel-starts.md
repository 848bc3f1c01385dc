# LEAK-39: `--cancel` started a batch

**Found.** A tester (a model) pressed Ctrl-C during the upload, and then added `--cancel`. The prompts reached the firms.

**Cause.** The command resumed every missing step before it cancelled.

**Fix.** `--cancel` uploads and starts nothing. If a start got no answer, it looks for the batch, and otherwise deletes the input file, so that a late start finds none.

**Tests.** `test_cancelling_starts_nothing`.

**Cost.** None.
