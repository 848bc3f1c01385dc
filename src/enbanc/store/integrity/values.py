"""Rows with a value that differs from its checksum, or cannot be read at all.

Such a row counts as lost. A session's is mended in place, and any other is removed and then put back.
"""

from collections.abc import AsyncIterator
from itertools import dropwhile
from typing import NamedTuple

from enbanc.store.checksums import CHECKED, unsound
from enbanc.store.database import Batch, Database, Reader, Statement, rechecked
from enbanc.store.errors import Damaged
from enbanc.store.integrity.inventory import Loss, apart, ranges, same
from enbanc.store.layout import layout
from enbanc.store.migrations import MIGRATIONS
from enbanc.store.migrations.inventory import LISTED, Listing


class _Long(NamedTuple):
    table: str
    key: str
    """The check goes through this table by this column."""
    name: str
    """What a loss is called, in that table's columns."""
    rows: str
    """The condition for the rows that hold the values, where `?` is such a name."""


_OF_SESSION = "session = (SELECT number FROM sessions WHERE id = ?)"
_OF_SCOPE = "user_id = substr(?, 1, {position}(?, ' ') - 1) AND scope = substr(?, {position}(?, ' ') + 1)"
_OF_ENTRY = "kind = substr(?, 1, {position}(?, ' ') - 1) AND id = substr(?, {position}(?, ' ') + 1)"
_LONG = {
    "pages": _Long("sessions", "id", "id", _OF_SESSION),
    "search_words": _Long("sessions", "id", "id", _OF_SESSION),
    "search_blocks": _Long("users", "id", "id", "user_id = ?"),
    "scopes": _Long("scopes", "user_id", "user_id || ' ' || scope", _OF_SCOPE),
    "inventory": _Long(
        "inventory", "id", "CASE WHEN content IS NOT NULL THEN kind || ' ' || id END", _OF_ENTRY
    ),
    **{
        table: _Long(table, key, key, f"{key} = ?")
        for table, (key, _, _) in (LISTED | {"live": Listing("id")}).items()
        if table in CHECKED
    },
}
"""By the table that holds the values."""
_NEED_NO_COPY = "search_words", "inventory", "documents", "usage_totals"
_AT_ONCE = 200
"""Values can be large, and a statement must be short."""


async def unreadable(database: Reader) -> AsyncIterator[list[Loss]]:
    for kind, (table, key, name, _) in _LONG.items():
        async for ends in ranges(database, table, key):
            rows = await database.read(f"SELECT {name} FROM {table} WHERE {key} > $1 AND {key} <= $2", *ends)
            rows = [row for row in rows if row[0] is not None]
            for at in range(0, len(rows), _AT_ONCE):
                names = [row[0] for row in rows[at : at + _AT_ONCE]]
                yield [Loss(kind, each) for each in await _failing(database, kind, names)]


async def clear(database: Database, copy: Reader | None, loss: Loss, *, give_up: bool = False) -> None:
    """Makes way for a sound row. Unless there is one, the damaged row stays: a standby may have it whole."""
    kind, name = loss
    if kind not in _LONG or not await _failing(database, kind, [name]):
        return
    rows = f"FROM {kind} WHERE {rechecked(_LONG[kind].rows.replace('?', '$1'))}"
    statements = [Statement(f"DELETE {rows}", (name,))]
    if kind == "sessions":  # On SQLite the columns after the request share its last page.
        table = layout(MIGRATIONS)[kind]
        columns = list(dropwhile(lambda column: column != "request", table.columns))
        sound = f"SELECT {table.select(columns)} FROM sessions WHERE {same('id', '$1')}"
        changes = ", ".join(f"{column} = ${place}" for place, column in enumerate(columns, 2))
        statements = [
            Statement(f"UPDATE sessions SET {changes} WHERE {same('id', '$1')}", (name, *row))
            for row in (await copy.read(sound, name) if copy else ())
        ]
    elif kind == "pages":
        sound_pages = await copy.read(f"SELECT stop {rows} AND NOT {unsound(kind)}", name) if copy else ()
        stops = {stop for (stop,) in sound_pages}.intersection(await _failing_pages(database, name))
        statements = [Statement(f"DELETE {rows} AND stop = $2", (name, stop)) for stop in stops]
    elif kind == "search_blocks":
        anew = "UPDATE search_words SET words = NULL, block = -1 WHERE user_id = $1"
        statements.append(Statement(anew, (name,)))
    elif not (give_up or kind in _NEED_NO_COPY):
        in_copy = copy and await copy.read(f"SELECT 1 {rows} AND NOT {unsound(kind)}", name)
        if kind == "scopes" or not in_copy:  # `lost_scopes` replaces a scope if the copy's is the latest.
            return
    await database.transact(*statements, lock=kind)


async def _failing(database: Reader, kind: str, names: list[str]) -> list[str]:
    rows, bad = _LONG[kind].rows, unsound(kind)
    one = f"SELECT 1 FROM {kind} WHERE {rows.replace('?', 'batch.wanted')} AND ({bad}) LIMIT 1"

    async def read(some: list[str]) -> None:
        batch = Batch("wanted TEXT", [(name,) for name in some])
        if await database.read(f"SELECT 1 FROM {{batch}} WHERE ({one}) = 1", batch=batch):
            raise Damaged("a value differs from its checksum")

    return list((await apart(read, names))[1])


async def _failing_pages(database: Reader, session: str) -> list[int]:
    """The others stay, since a copy may be older than they are."""
    rows = f"pages WHERE {_OF_SESSION.replace('?', '$1')}"

    async def read(stops: list[int]) -> None:
        batch = Batch("stop INTEGER", [(stop,) for stop in stops])
        one = f"SELECT 1 FROM {rows} AND stop = batch.stop AND {unsound('pages')}"
        if await database.read(f"SELECT 1 FROM {{batch}} WHERE ({one} LIMIT 1) = 1", session, batch=batch):
            raise Damaged("a value differs from its checksum")

    stops = [stop for (stop,) in await database.read(f"SELECT stop FROM {rows}", session)]
    return list((await apart(read, stops))[1])
