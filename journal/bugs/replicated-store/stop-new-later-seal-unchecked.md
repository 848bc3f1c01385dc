# A copy or a rewind went unchecked if its source sealed again meanwhile

**Found by** a model, reading [the check of a rewind](stop-new-rewind-spreads-outcome.md).

**How it showed.** With a real primary's files and log, a copy of `pg_xact` with a wrong bit passed, because the seal beside it was from a later checkpoint. It was not shown on a whole rewind.
It takes a checkpoint and a check at the source while the files are read, and damage after that check. The wrong bit would then be on two disks.

**Cause.** Such a seal covers commits that the copy need not have yet, so the check was skipped.

**Fix.** The source's log names those commits, so they are put in before the comparison. Files that a vacuum may have removed meanwhile are left out. The copy is then sealed at its own checkpoint, so its first check is not skipped either.

**Test.** `test_a_copy_is_checked_though_its_source_has_sealed_again` failed without it. It also shows that a sound copy passes.

**Cost.** Such a copy reads the source's log since it began. If that is gone, it is trusted, as [any record without its log is](loss-new-blank-outcomes.md).

**Considered and not built.** Refusing a copy whose seal is too new. A large one might never succeed.
