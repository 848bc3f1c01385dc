"""An index for searches, in place of the words that each session kept. Gateways fill it: see `search.py`."""

from enbanc.store.database import DropTrigger, Migration, Trigger

STEPS: Migration = (
    DropTrigger("end_session"),
    "ALTER TABLE sessions DROP COLUMN words",
    "ALTER TABLE live DROP COLUMN words",
    Trigger(
        "end_session",
        after="UPDATE OF finish_reason ON live",
        when="NEW.finish_reason IS NOT NULL",
        body="""INSERT INTO pages
                SELECT NEW.number, NEW.sealed, NEW.count, NEW.tail WHERE NEW.count > NEW.sealed;
                UPDATE sessions SET owner = NULL, epoch = NEW.epoch, count = NEW.count, dropped = NEW.dropped,
                    finish_reason = NEW.finish_reason, failure = NEW.failure
                WHERE number = NEW.number;
                DELETE FROM live WHERE id = NEW.id;""",
    ),
    "CREATE INDEX sessions_by_matter ON sessions (user_id, matter, number)",
    """CREATE TABLE search_words (
        session BIGINT PRIMARY KEY, user_id TEXT NOT NULL, block BIGINT NOT NULL DEFAULT -1, words TEXT)""",
    "INSERT INTO search_words (session, user_id) SELECT number, user_id FROM sessions",
    "CREATE INDEX search_by_user ON search_words (user_id, session, block)",
    "CREATE INDEX search_by_block ON search_words (block, user_id, session)",
    """CREATE TABLE search_blocks (
        user_id TEXT NOT NULL, block BIGINT NOT NULL, bits {blob} NOT NULL, PRIMARY KEY (user_id, block))""",
    Trigger(
        "list_for_search",
        after="INSERT ON sessions",
        when="TRUE",
        body="INSERT INTO search_words (session, user_id) VALUES (NEW.number, NEW.user_id);",
    ),
    Trigger(
        "erase_words",
        after="DELETE ON sessions",
        when="TRUE",
        body="DELETE FROM search_words WHERE session = OLD.number;",
    ),
    Trigger(
        "erase_empty_block",
        after="DELETE ON search_words",
        when="OLD.block > 0",
        body="""DELETE FROM search_blocks WHERE user_id = OLD.user_id AND block = OLD.block
                AND NOT EXISTS (SELECT 1 FROM search_words WHERE block = OLD.block);""",
    ),
)
