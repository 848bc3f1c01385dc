"""Part of version 7: what `enbanc store undelete` needs to know, and what it leaves.

`expiries` tells what the retention period deleted from what somebody chose to. `undeletions` has the
tombstones that were lifted, so that a backup which holds one is not taken for newer than the store.
"""

from enbanc.store.database import Migration

STEPS: Migration = (
    "CREATE TABLE expiries (id TEXT PRIMARY KEY)",
    "CREATE TABLE undeletions (id TEXT NOT NULL, deleted_at FLOAT NOT NULL, PRIMARY KEY (id, deleted_at))",
)
