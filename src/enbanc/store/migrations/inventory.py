"""Part of version 7: the inventory, which `store/integrity/inventory.py` explains.

No DELETE unlists a row, so that a row which a stray statement removes counts as lost.
"""

from collections.abc import Iterator
from typing import NamedTuple

from enbanc.store.database import Definition, DropTrigger, Migration, Trigger, same


class Listing(NamedTuple):
    key: str
    kept: tuple[str, ...] = ()
    """The columns that the inventory repeats: those that change, and those by which a row is sought."""
    where: str = "TRUE"


LISTED = {
    "users": Listing("id", ("name", "firm", "admin", "email", "issuer")),
    "keys": Listing("id", ("user_id", "origin", "expires_at", "revoked_at")),
    "tokenizers": Listing("fingerprint"),
    "rosters": Listing("id", ("adopted", "retired_at")),
    "precedents": Listing("id", ("created_at",)),
    "documents": Listing(
        "name",
        ("content",),
        "NEW.name NOT IN ('closed', 'backup taken at', 'backup counts', 'move', 'whole', 'damage')",
    ),
    "choice_versions": Listing("user_id", ("version",)),
    "tombstones": Listing("id", ("number", "once", "deleted_at")),
    "sessions": Listing("id", ("user_id", "number", "once", "count", "dropped", "finish_reason", "failure")),
    "files": Listing("id", ("user_id",)),
    "file_pieces": Listing("id"),
    "batches": Listing("id", ("user_id", "progress", "stop_reason", "stopped_at", "finish_reason")),
    "batch_results": Listing("id"),
    "usage_totals": Listing("id", ("content",)),
}
"""By table. A later version that lists more must leave this one's steps as they are."""


def _listing(table: str, listing: Listing) -> Iterator[Definition]:
    key, kept, where = listing
    into = f"INSERT INTO inventory ({', '.join(('kind', 'id', *kept))})"
    values = ", ".join((f"'{table}'", *(f"NEW.{name}" for name in (key, *kept))))
    yield f"{into} SELECT {values} FROM {table} AS NEW WHERE {where}"
    if kept and table != "sessions":  # A session's entry follows `live`.
        changes = ", ".join(f"{name} = excluded.{name}" for name in kept)
        body = f"""{into} VALUES ({values})
                   ON CONFLICT (id, kind) DO UPDATE SET {changes} WHERE inventory.id || '' = excluded.id;"""
        yield Trigger(f"relist_{table}", f"UPDATE ON {table}", where, body)
    else:
        body = f"{into} VALUES ({values}) ON CONFLICT DO NOTHING;"
    yield Trigger(f"list_{table}", f"INSERT ON {table}", where, body)


def _erasing_scope(session: str, scope: str) -> str:
    """Once a deleted session was its last. A reference counts while it or its entry is left."""
    hers = same("user_id", "OLD.user_id")
    unused = f"""EXISTS (SELECT 1 FROM tombstones WHERE id = {session})
        AND NOT EXISTS (SELECT 1 FROM session_scopes WHERE user_id = OLD.user_id AND scope = {scope})
        AND NOT EXISTS (SELECT 1 FROM inventory AS i
                        WHERE i.kind || '' = 'refers to ' || {scope} AND i.user_id = OLD.user_id)
        AND NOT EXISTS (SELECT 1 FROM sessions WHERE user_id = OLD.user_id AND matter_key = {scope}
                        AND matter <> '' AND id <> {session})"""
    return f"""DELETE FROM scopes WHERE {hers} AND {same("scope", scope)} AND {unused};
               DELETE FROM terms WHERE {hers} AND {same("matter", scope)} AND {unused};
               DELETE FROM inventory
               WHERE kind = 'scopes' AND {same("id", f"OLD.user_id || ' ' || {scope}")} AND {unused};"""


REFERENCE = "substr(kind, 1, 10) = 'refers to '"
"""Whether an entry is that of a session's reference. Its kind names the scope, so both indexes lead to it."""
LIST_REFERENCES = """INSERT INTO inventory (kind, id, user_id, name)
                     SELECT 'refers to ' || NEW.scope, NEW.session_id, NEW.user_id, NEW.scope"""
_SCOPE = "INSERT INTO inventory (kind, id, number, count)"
_LIST_SCOPE = f"""{_SCOPE} VALUES ('scopes', NEW.user_id || ' ' || NEW.scope, NEW.revision, NEW.names)
                  ON CONFLICT (id, kind) DO UPDATE SET number = excluded.number, count = excluded.count
                  WHERE inventory.id || '' = excluded.id;"""
_THIS = "id = NEW.id AND id || '' = NEW.id"
_ENTRY = f"kind = 'sessions' AND {_THIS}"
_NUMBER = f"""coalesce((SELECT number FROM inventory WHERE {_ENTRY}),
                       (SELECT number FROM sessions WHERE {_THIS}))"""

STEPS: Migration = (
    """CREATE TABLE inventory (
        id TEXT NOT NULL, kind TEXT NOT NULL, user_id TEXT, number BIGINT, once {blob},
        count INTEGER, dropped FLOAT, finish_reason TEXT, failure TEXT, deleted_at FLOAT,
        name TEXT, firm TEXT, admin BOOLEAN, email TEXT, issuer TEXT,
        origin TEXT, expires_at FLOAT, revoked_at FLOAT,
        adopted INTEGER, retired_at FLOAT, created_at FLOAT, content {blob}, version BIGINT,
        progress {blob}, stop_reason TEXT, stopped_at FLOAT, PRIMARY KEY (id, kind))""",
    *(step for table, listing in LISTED.items() for step in _listing(table, listing)),
    # A scope's sessions are its witnesses. Its entry is for a repair, which must know its last revision.
    f"{_SCOPE} SELECT 'scopes', user_id || ' ' || scope, revision, names FROM scopes",
    Trigger("list_scopes", "INSERT ON scopes", "TRUE", _LIST_SCOPE),
    Trigger("relist_scopes", "UPDATE ON scopes", "TRUE", _LIST_SCOPE),
    f"{LIST_REFERENCES} FROM session_scopes AS NEW",
    Trigger(
        "list_references",
        after="INSERT ON session_scopes",
        when="TRUE",
        body=f"{LIST_REFERENCES} WHERE TRUE ON CONFLICT DO NOTHING;",
    ),
    Trigger(
        "leave_scopes",
        after="INSERT ON tombstones",
        when="TRUE",
        body=f"""DELETE FROM session_scopes WHERE {same("session_id", "NEW.id")};
                 DELETE FROM inventory WHERE {_THIS} AND {REFERENCE};""",
    ),
    Trigger("erase_scope", "DELETE ON session_scopes", "TRUE", _erasing_scope("OLD.session_id", "OLD.scope")),
    Trigger(
        "erase_listed_scope",
        after="DELETE ON inventory",
        when="OLD.kind = 'refers to ' || OLD.name",
        body=_erasing_scope("OLD.id", "OLD.name"),
    ),
    "CREATE INDEX inventory_by_user ON inventory ((kind || ''), user_id, number)",
    "CREATE INDEX inventory_once ON inventory (once) WHERE once IS NOT NULL",
    """CREATE INDEX inventory_open ON inventory (number)
       WHERE kind || '' = 'sessions' AND finish_reason IS NULL""",
    # Both lock `live`, then the entry. So they wait for a repair, and then see the rows that it put back.
    DropTrigger("end_session"),
    Trigger(
        "end_session",
        after="UPDATE OF finish_reason ON live",
        when="NEW.finish_reason IS NOT NULL",
        body=f"""UPDATE inventory SET count = NEW.count, dropped = NEW.dropped,
                     finish_reason = NEW.finish_reason, failure = NEW.failure
                 WHERE {_ENTRY};
                 INSERT INTO pages
                 SELECT NEW.number, NEW.sealed, NEW.count, NEW.tail WHERE NEW.count > NEW.sealed;
                 UPDATE sessions SET owner = NULL, epoch = NEW.epoch, count = NEW.count,
                     dropped = NEW.dropped, finish_reason = NEW.finish_reason, failure = NEW.failure
                 WHERE number = NEW.number AND number + 0 = NEW.number;
                 DELETE FROM live WHERE {_THIS};""",
    ),
    DropTrigger("seal_tail"),
    Trigger(
        "seal_tail",
        after="UPDATE OF count ON live",
        when="length(NEW.tail) >= 320 AND NEW.finish_reason IS NULL",
        body=f"""INSERT INTO pages VALUES (NEW.number, NEW.sealed, NEW.count, NEW.tail);
                 UPDATE live SET sealed = NEW.count, tail = {{no_bytes}} WHERE {_THIS};""",
    ),
    DropTrigger("note_cached"),
    Trigger(
        "note_cached",
        after="UPDATE OF count ON live",
        when="OLD.count = 0 AND NEW.cached > 0",
        body=f"UPDATE sessions SET cached = NEW.cached WHERE {same('number', 'NEW.number')};",
    ),
    DropTrigger("erase_words"),
    Trigger(
        "erase_words",
        after="DELETE ON sessions",
        when="TRUE",
        body=f"DELETE FROM search_words WHERE {same('session', 'OLD.number')};",
    ),
    DropTrigger("erase_session"),
    Trigger(
        "erase_session",
        after="INSERT ON tombstones",
        when="TRUE",
        body=f"""DELETE FROM live WHERE {_THIS};
                 UPDATE inventory SET failure = NULL WHERE {_ENTRY};
                 DELETE FROM live WHERE {_THIS};
                 DELETE FROM pages WHERE session = {_NUMBER} AND session + 0 = {_NUMBER};
                 DELETE FROM search_words WHERE session = {_NUMBER} AND session + 0 = {_NUMBER};
                 DELETE FROM sessions WHERE {_THIS};
                 DELETE FROM inventory WHERE {_ENTRY};""",
    ),
)
