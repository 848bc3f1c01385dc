"""Rows with a value that differs from its checksum, or cannot be read at all.

Such a row counts as lost. A session's or a user's is mended in place. Any other is removed, and put back.
"""

from collections.abc import AsyncIterator
from typing import NamedTuple

from enbanc.store.checksums import CHECKED, flawed, stray, summed_anew, unsound
from enbanc.store.database import Batch, Database, Reader, Statement, rechecked
from enbanc.store.errors import Damaged
from enbanc.store.integrity.inventory import Loss, apart, of_kind, ranges, same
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
_DOUBTED = f"content IS NOT NULL OR kind IN {tuple(LISTED)} AND {flawed('inventory')}"
_LONG = {
    "pages": _Long("sessions", "id", "id", _OF_SESSION),
    "search_words": _Long("sessions", "id", "id", _OF_SESSION),
    "search_blocks": _Long("users", "id", "id", "user_id = ?"),
    "scopes": _Long("scopes", "user_id", "user_id || ' ' || scope", _OF_SCOPE),
    "inventory": _Long("inventory", "id", f"CASE WHEN {_DOUBTED} THEN kind || ' ' || id END", _OF_ENTRY),
    **{
        table: _Long(table, key, key, f"{key} = ?")
        for table, (key, _, _) in (LISTED | {"live": Listing("id")}).items()
        if table in CHECKED
    },
    **{
        table: _Long(table, key, f"CASE WHEN {flawed(table)} THEN {key} END", f"{key} = ?")
        for table, (key, _, _) in LISTED.items()
        if table not in CHECKED
    },
}
"""By the table that holds the values."""
_NEED_NO_COPY = "search_words", "inventory", "documents", "usage_totals", "tombstones", "choice_versions"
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
    if await database.write(f"DELETE {rows} AND {stray(kind)} RETURNING 1", name):
        return
    statements = [Statement(f"DELETE {rows}", (name,))]
    if kind in ("sessions", "users"):  # Other rows depend on these.
        statements = await _mending(database, copy, kind, name)
    elif kind == "pages":
        spans = await copy.read(f"SELECT start, stop {rows} AND NOT {unsound(kind)}", name) if copy else ()
        replaced = f"""DELETE {rows} AND stop = $2 AND EXISTS (SELECT 1 FROM {{batch}}
                       WHERE batch.stop = $2 OR batch.start = pages.start AND {flawed(kind)})"""
        statements = [
            Statement(replaced, (name, stop), Batch("start INTEGER, stop INTEGER", spans))
            for stop in await _failing_pages(database, name)
        ]
    elif kind == "search_blocks":
        anew = "UPDATE search_words SET words = NULL, block = -1 WHERE user_id = $1"
        statements.append(Statement(anew, (name,)))
    elif not (give_up or kind in _NEED_NO_COPY):
        in_copy = copy and await copy.read(f"SELECT 1 {rows} AND NOT {unsound(kind)}", name)
        if kind == "scopes" or not in_copy:  # `lost_scopes` replaces a scope if the copy's is the latest.
            return
    await database.transact(*statements, lock=kind)


async def _mending(database: Reader, copy: Reader | None, kind: str, name: str) -> list[Statement]:
    """The row's entry gives the columns that it repeats, and the copy the rest."""
    tables, kept = layout(MIGRATIONS), ["id", *LISTED[kind].kept]
    entry = f"SELECT {tables['inventory'].select(kept, 'i')} FROM inventory AS i WHERE"
    by_number = f"""{of_kind(kind)}
                    AND (i.user_id, i.number) = (SELECT user_id, number FROM sessions WHERE id = $1)"""
    rows = await database.read(f"{entry} {same('i.id', '$1')} AND i.kind = '{kind}'", name)
    rows = rows or await database.read(f"{entry} {by_number}", name)  # The id itself may have changed.
    if (copied := [x for x in tables[kind].columns if x not in kept]) and rows:
        sql = f"SELECT {tables[kind].select(copied)} FROM {kind} WHERE {same('id', '$1')}"
        rows = [(*rows[0], *rest) for rest in (await copy.read(sql, rows[0][0]) if copy else ())]
    if not rows:
        return []
    changes = ", ".join(f"{column} = ${place}" for place, column in enumerate([*kept, *copied], 2))
    return [
        Statement(f"UPDATE {kind} SET {changes} WHERE {same('id', '$1')}", (name, *rows[0])),
        Statement(f"UPDATE {kind} SET id = id {summed_anew(kind)} WHERE {same('id', '$1')}", rows[0][:1]),
    ]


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
