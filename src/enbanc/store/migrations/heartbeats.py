"""Part of version 9: what keeps a heartbeat's round from growing with all sessions and all servers.

The index is on an expression, so that no planner takes it for any other statement.
"""

from enbanc.store.database import Migration

STEPS: Migration = (
    "CREATE INDEX live_by_owner ON live ((owner || ''))",
    "ALTER TABLE coordinators ADD processes {blob} NOT NULL DEFAULT {no_bytes}",
    "ALTER TABLE coordinators ADD processes_digest TEXT NOT NULL DEFAULT ''",
)
