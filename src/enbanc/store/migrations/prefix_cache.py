"""Published precedents, and how much of each session's prompt was cached."""

from enbanc.store.database import Migration, Trigger

STEPS: Migration = (
    """CREATE TABLE precedents (
        id TEXT PRIMARY KEY, title TEXT NOT NULL, preview TEXT NOT NULL, characters INTEGER NOT NULL,
        created_at FLOAT NOT NULL, words TEXT NOT NULL, content TEXT NOT NULL)""",
    "CREATE INDEX tombstones_by_time ON tombstones (deleted_at)",
    "ALTER TABLE sessions ADD COLUMN cached INTEGER NOT NULL DEFAULT 0",
    "ALTER TABLE live ADD COLUMN cached INTEGER NOT NULL DEFAULT 0",
    # A session's first append carries the figure, and so saves it in the same write.
    Trigger(
        "note_cached",
        after="UPDATE OF count ON live",
        when="OLD.count = 0 AND NEW.cached > 0",
        body="UPDATE sessions SET cached = NEW.cached WHERE number = NEW.number;",
    ),
)
