"""Part of version 7: files and batches. `tables/batch_ids.py` explains the ids that the triggers take apart.

Deleting a file and cancelling a batch each leave a tombstone, so a restore repeats them.
"""

from enbanc.store.database import Migration, Trigger, rechecked, same

_THIS = same("id", "NEW.id")
_BARE = "replace(NEW.id, 'resp_', '')"
_LINE = f"'file-' || substr({_BARE}, 1, 20) || substr({_BARE}, 33, 5)"
_ITS_PIECES = rechecked(f"id > {_LINE} AND id <= {_LINE} || '9999'")
_STOP = """UPDATE batches SET stop_reason = '{}', stopped_at = NEW.deleted_at
           WHERE finish_reason IS NULL AND stop_reason IS NULL AND {};"""


def erasing_lines(length: str) -> Trigger:
    """`length` is the SQL that tells the id of a line's session by its length."""
    return Trigger(
        "erase_line",
        after="INSERT ON tombstones",
        when=f"length({_BARE}) {length}",
        body=f"""DELETE FROM file_pieces WHERE {_ITS_PIECES};
                 DELETE FROM inventory WHERE (kind = 'file_pieces') IS TRUE AND {_ITS_PIECES};""",
    )


STEPS: Migration = (
    """CREATE TABLE files (
        id TEXT PRIMARY KEY, user_id TEXT NOT NULL, created_at FLOAT NOT NULL, minute BIGINT NOT NULL,
        due BIGINT, purpose TEXT NOT NULL, content {blob} NOT NULL)""",
    "CREATE INDEX files_by_user ON files (user_id, created_at)",
    """CREATE TABLE file_pieces (
        id TEXT PRIMARY KEY, line INTEGER NOT NULL, content {blob} NOT NULL,
        checksum {blob} GENERATED ALWAYS AS ({checksum_in_7}(content)) {generated})""",
    """CREATE TABLE batches (
        id TEXT PRIMARY KEY, user_id TEXT NOT NULL, created_at FLOAT NOT NULL, minute BIGINT NOT NULL,
        content {blob} NOT NULL, progress {blob} NOT NULL, beats BIGINT NOT NULL DEFAULT 0,
        stop_reason TEXT, stopped_at FLOAT, finish_reason TEXT)""",
    "CREATE INDEX batches_by_user ON batches (user_id, created_at)",
    "CREATE INDEX batches_open ON batches (user_id) WHERE finish_reason IS NULL",
    "CREATE TABLE batch_results (id TEXT PRIMARY KEY, content {blob} NOT NULL)",
    "CREATE TABLE erasures (id TEXT PRIMARY KEY, due BIGINT NOT NULL)",
    erasing_lines("= 40"),
    Trigger(
        "erase_file",
        after="INSERT ON tombstones",
        when="substr(NEW.id, 1, 5) = 'file-'",
        body=f"""DELETE FROM files WHERE {_THIS};
                 DELETE FROM inventory WHERE kind = 'files' AND {_THIS};
                 INSERT INTO erasures VALUES (NEW.id, 0) ON CONFLICT (id) DO UPDATE SET due = 0;
                 {_STOP.format("file_deleted", "substr(id, 7, 20) = substr(NEW.id, 6)")}""",
    ),
    Trigger(
        "cancel_batch",
        after="INSERT ON tombstones",
        when="substr(NEW.id, 1, 6) = 'batch_'",
        body=_STOP.format("cancelled", _THIS),
    ),
)
