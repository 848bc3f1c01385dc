"""Part of version 8: the checksums that `store/checksums.py` explains."""

from collections.abc import Iterator

from enbanc.store.checksums import CHECKED, MISMATCH, checksum_column, unsound
from enbanc.store.database import Definition, DropTrigger, Migration, Only, Trigger
from enbanc.store.migrations.inventory import LISTED

_HAD_ONE = "sessions", "search_blocks", "scopes", "file_pieces"
_NEVER_END_IN_ZEROS = "rosters", "tokenizers", "scopes", "terms", "files"
_BLANK_END = 3000
"""A page that holds the end of a row has more of the value than this many bytes."""


def _adding(table: str, column: str) -> Iterator[Definition]:
    """A value whose end is provably blank already gets no valid checksum, and so counts as lost."""
    name, made = checksum_column(table, column), f"{{checksum}}({column})"
    add = f"ALTER TABLE {table} ADD COLUMN {name} {{blob}}"
    if table in _HAD_ONE:
        yield Only("sqlite", f"ALTER TABLE {table} DROP COLUMN {name}")
    else:
        yield Only("postgres", f"{add} GENERATED ALWAYS AS ({made}) STORED")
    yield Only("sqlite", add)
    blank = f"substr(CAST({column} AS BLOB), -{_BLANK_END}) = zeroblob({_BLANK_END})"
    first = f"CASE WHEN {blank} THEN x'' ELSE {made} END" if table in _NEVER_END_IN_ZEROS else made
    yield Only("sqlite", f"UPDATE {table} SET {name} = {first}")
    key = "id" if table == "live" else "rowid"
    body = f"UPDATE {table} SET {name} = {made} WHERE {key} = NEW.{key};"
    yield Only("sqlite", Trigger(f"sum_{table}_{column}", f"INSERT ON {table}", "TRUE", body))
    # To write the same value again must not bless it.
    changed = f"NEW.{column} IS NOT OLD.{column}"
    yield Only("sqlite", Trigger(f"resum_{table}_{column}", f"UPDATE OF {column} ON {table}", changed, body))


def _relisting(table: str, key: str, when: str) -> Iterator[Definition]:
    """Only for a new content, so that making a checksum copies no damaged row over its sound entry."""
    yield DropTrigger(f"relist_{table}")
    yield Trigger(
        f"relist_{table}",
        after=f"UPDATE OF content ON {table}",
        when=when,
        body=f"""INSERT INTO inventory (kind, id, content) VALUES ('{table}', NEW.{key}, NEW.content)
                 ON CONFLICT (id, kind) DO UPDATE SET content = excluded.content
                 WHERE inventory.id || '' = excluded.id;""",
    )


_THIS = "id = NEW.id AND id || '' = NEW.id"
_NEW_PAGE = """INSERT INTO pages (session, start, stop, data)
               SELECT NEW.number, NEW.sealed, NEW.count, NEW.tail"""

STEPS: Migration = (
    Only(
        "postgres",
        """CREATE FUNCTION sha256(text) RETURNS bytea LANGUAGE sql IMMUTABLE STRICT
           AS $$ SELECT pg_catalog.sha256(convert_to($1, 'UTF8')) $$""",
    ),
    Only(
        "postgres",
        f"""CREATE FUNCTION damaged(text) RETURNS boolean LANGUAGE plpgsql STABLE COST 1
            AS $$ BEGIN RAISE USING MESSAGE = $1, ERRCODE = '{MISMATCH}'; END $$""",
    ),
    *(
        step
        for table in ("documents", "usage_totals")
        for step in _relisting(table, LISTED[table].key, LISTED[table].where)
    ),
    *(step for table, columns in CHECKED.items() for column in columns for step in _adding(table, column)),
    DropTrigger("seal_tail"),
    Trigger(
        "seal_tail",
        after="UPDATE OF count ON live",
        when="length(NEW.tail) >= 320 AND NEW.finish_reason IS NULL",
        body=f"{_NEW_PAGE}; UPDATE live SET sealed = NEW.count, tail = {{no_bytes}} WHERE {_THIS};",
    ),
    # A session whose tail is damaged can still be ended. It then lacks its last page.
    DropTrigger("end_session"),
    Trigger(
        "end_session",
        after="UPDATE OF finish_reason ON live",
        when="NEW.finish_reason IS NOT NULL",
        body=f"""UPDATE inventory SET count = NEW.count, dropped = NEW.dropped,
                     finish_reason = NEW.finish_reason, failure = NEW.failure
                 WHERE kind = 'sessions' AND {_THIS};
                 {_NEW_PAGE} WHERE NEW.count > NEW.sealed AND NOT {unsound("live", alias="OLD")};
                 UPDATE sessions SET owner = NULL, epoch = NEW.epoch, count = NEW.count,
                     dropped = NEW.dropped, finish_reason = NEW.finish_reason, failure = NEW.failure
                 WHERE number = NEW.number AND number + 0 = NEW.number AND id || '' = NEW.id;
                 DELETE FROM live WHERE {_THIS};""",
    ),
)
