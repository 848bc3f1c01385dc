"""Schema 1, as released in 0.1.0.

An open session has one small row in `live`, which each append rewrites. When its `tail` of segments
has grown enough, or the session ends, the tail moves to `pages`. So the cost of an append does not
depend on how much is stored, and a stored token carries almost no overhead of rows and indexes.
"""

from enbanc.store.database import Migration, Trigger

STEPS: Migration = (
    """CREATE TABLE users (
        id TEXT PRIMARY KEY, name TEXT NOT NULL, firm TEXT NOT NULL, admin BOOLEAN NOT NULL)""",
    """CREATE TABLE keys (
        id TEXT PRIMARY KEY, user_id TEXT NOT NULL REFERENCES users,
        created_at FLOAT NOT NULL, revoked_at FLOAT)""",
    "CREATE INDEX keys_by_user ON keys (user_id)",
    """CREATE TABLE rosters (
        id TEXT PRIMARY KEY, adopted INTEGER NOT NULL DEFAULT 0,
        created_at FLOAT NOT NULL, retired_at FLOAT, content {blob} NOT NULL)""",
    "CREATE TABLE tokenizers (fingerprint TEXT PRIMARY KEY, content {blob} NOT NULL)",
    "CREATE TABLE documents (name TEXT PRIMARY KEY, content {blob} NOT NULL)",
    """CREATE TABLE coordinators (
        name TEXT PRIMARY KEY, address TEXT NOT NULL, draining BOOLEAN NOT NULL, beats BIGINT NOT NULL,
        note {blob} NOT NULL DEFAULT {no_bytes})""",
    "CREATE TABLE uptime (id INTEGER PRIMARY KEY, minutes BIGINT NOT NULL)",
    "INSERT INTO uptime VALUES (0, 0)",
    """CREATE TABLE sessions (
        number {serial}, id TEXT NOT NULL UNIQUE, once {blob},
        user_id TEXT NOT NULL, roster TEXT NOT NULL, matter TEXT NOT NULL,
        created_at FLOAT NOT NULL, minute BIGINT NOT NULL DEFAULT 0,
        owner TEXT, epoch INTEGER NOT NULL DEFAULT 0, count INTEGER NOT NULL DEFAULT 0,
        dropped FLOAT NOT NULL DEFAULT 0, finish_reason TEXT, failure TEXT,
        words TEXT NOT NULL, request {blob} NOT NULL)""",
    "CREATE UNIQUE INDEX sessions_once ON sessions (once) WHERE once IS NOT NULL",
    "CREATE INDEX sessions_by_user ON sessions (user_id, number)",
    "CREATE INDEX sessions_by_age ON sessions (minute)",
    """CREATE TABLE live (
        id TEXT PRIMARY KEY, number BIGINT NOT NULL, roster TEXT NOT NULL,
        owner TEXT, epoch INTEGER NOT NULL DEFAULT 0, count INTEGER NOT NULL DEFAULT 0,
        sealed INTEGER NOT NULL DEFAULT 0, dropped FLOAT NOT NULL DEFAULT 0,
        finish_reason TEXT, failure TEXT, words TEXT NOT NULL DEFAULT '',
        tail {blob} NOT NULL DEFAULT {no_bytes}) {rewritten_often}""",
    """CREATE TABLE pages (
        session BIGINT NOT NULL, start INTEGER NOT NULL, stop INTEGER NOT NULL, data {blob} NOT NULL,
        PRIMARY KEY (session, stop))""",
    "CREATE TABLE tombstones (id TEXT PRIMARY KEY, number BIGINT NOT NULL, deleted_at FLOAT NOT NULL)",
    Trigger(
        "open_session",
        after="INSERT ON sessions",
        when="NEW.finish_reason IS NULL",
        body="""INSERT INTO live (id, number, roster, owner)
                VALUES (NEW.id, NEW.number, NEW.roster, NEW.owner);""",
    ),
    Trigger(
        "seal_tail",
        after="UPDATE OF count ON live",
        when="length(NEW.tail) >= 320 AND NEW.finish_reason IS NULL",
        body="""INSERT INTO pages VALUES (NEW.number, NEW.sealed, NEW.count, NEW.tail);
                UPDATE live SET sealed = NEW.count, tail = {no_bytes} WHERE id = NEW.id;""",
    ),
    Trigger(
        "end_session",
        after="UPDATE OF finish_reason ON live",
        when="NEW.finish_reason IS NOT NULL",
        body="""INSERT INTO pages
                SELECT NEW.number, NEW.sealed, NEW.count, NEW.tail WHERE NEW.count > NEW.sealed;
                UPDATE sessions SET owner = NULL, epoch = NEW.epoch, count = NEW.count, dropped = NEW.dropped,
                    finish_reason = NEW.finish_reason, failure = NEW.failure,
                    words = words || ' ' || NEW.words
                WHERE number = NEW.number;
                DELETE FROM live WHERE id = NEW.id;""",
    ),
    Trigger(
        "retire_roster",
        after="UPDATE OF retired_at ON rosters",
        when="NEW.retired_at IS NOT NULL",
        body="UPDATE live SET finish_reason = 'roster_retired' WHERE roster = NEW.id;",
    ),
    Trigger(
        "erase_session",
        after="INSERT ON tombstones",
        when="TRUE",
        body="""DELETE FROM live WHERE id = NEW.id;
                DELETE FROM pages WHERE session = (SELECT number FROM sessions WHERE id = NEW.id);
                DELETE FROM sessions WHERE id = NEW.id;""",
    ),
)
