# LOSS-12: a full backup given as `--removals` missed a cancellation

It shares its cause, fix and tests with LOSS-9: [a backup was not one moment](loss-9-backup-is-one-moment.md).
