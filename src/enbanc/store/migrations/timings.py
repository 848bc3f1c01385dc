"""Part of version 7: sessions' accounts of their time. Earlier sessions have none.

A row comes and goes with its session, and coordinators only update it, so a late write revives nothing.
The inventory does not list it: a lost row costs only an explanation.
"""

from enbanc.store.database import Migration, Trigger, same

STEPS: Migration = (
    "ALTER TABLE sessions ADD COLUMN accepting_ms INTEGER",
    "ALTER TABLE sessions ADD COLUMN masking_ms INTEGER",
    """CREATE TABLE timings (
        created_at FLOAT NOT NULL, until_at FLOAT NOT NULL, ordinary_ms INTEGER NOT NULL DEFAULT 0,
        session_id TEXT PRIMARY KEY, content {blob} NOT NULL DEFAULT {no_bytes})""",
    # PostgreSQL keeps equal keys once. With a key for each row, updates leave the pages a third full.
    "CREATE INDEX timings_by_time ON timings (CAST(created_at / 60 AS INTEGER))",
    Trigger(
        "open_timing",
        after="INSERT ON sessions",
        when="NEW.finish_reason IS NULL AND NEW.accepting_ms IS NOT NULL",
        body="""INSERT INTO timings (created_at, until_at, session_id)
                VALUES (NEW.created_at, NEW.created_at, NEW.id) ON CONFLICT DO NOTHING;""",
    ),
    Trigger(
        "end_unowned_timing",
        after="UPDATE OF finish_reason ON live",
        when="NEW.finish_reason IS NOT NULL AND NEW.owner IS NULL",
        body=f"UPDATE timings SET until_at = {{unix_time}} WHERE {same('session_id', 'NEW.id')};",
    ),
    Trigger(
        "erase_timing",
        after="INSERT ON tombstones",
        when="TRUE",
        body=f"DELETE FROM timings WHERE {same('session_id', 'NEW.id')};",
    ),
)
