# OTHER-41: upgrading SQLite took the store's size in memory

A model found it while the checksums of schema 8 were being tested. No release had it.

**Cause.** SQLite keeps the pages that could undo a statement in its temporary store, which is in memory. The migration rewrites whole tables.

**Fix.** A change of schema keeps them in an unnamed file beside the store.

**Test.** tests/store/test_upgrade_memory.py.

**Cost.** The upgrade needs that room on disk.
