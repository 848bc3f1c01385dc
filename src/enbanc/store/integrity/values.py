"""Rows whose long values cannot be read. PostgreSQL keeps those in other pages, which can go blank too.

Such a row counts as lost. A session's is mended in place, and any other is removed and then put back.
"""

from collections.abc import AsyncIterator
from typing import NamedTuple

from enbanc.store.database import Batch, Database, Reader, Statement
from enbanc.store.errors import Damaged
from enbanc.store.integrity.inventory import Loss, apart, ranges, same


class _Long(NamedTuple):
    table: str
    key: str
    """The check goes through this table by this column."""
    name: str
    """What a loss is called, in that table's columns."""
    rows: str
    """The condition for the rows that hold the values, where `?` is such a name."""
    bad: str
    """A condition that reads them all, and that no sound one meets."""


_OF_SESSION = "session = (SELECT number FROM sessions WHERE id = ?)"
_OF_SCOPE = "user_id = substr(?, 1, {position}(?, ' ') - 1) AND scope = substr(?, {position}(?, ' ') + 1)"
_OF_DOCUMENT = "kind = 'documents' AND id = substr(?, {position}(?, ' ') + 1)"
_CONTENT = "content < {no_bytes}"
_LONG = {
    "sessions": _Long("sessions", "id", "id", "id = ?", "checksum <> {checksum}(request)"),
    "pages": _Long("sessions", "id", "id", _OF_SESSION, "data < {no_bytes}"),
    "search_words": _Long("sessions", "id", "id", _OF_SESSION, "words < ''"),
    "search_blocks": _Long("users", "id", "id", "user_id = ?", "checksum <> {checksum}(bits)"),
    "scopes": _Long(
        "scopes", "user_id", "user_id || ' ' || scope", _OF_SCOPE, "checksum <> {checksum}(choices)"
    ),
    "precedents": _Long("precedents", "id", "id", "id = ?", "content < '' OR words < ''"),
    "file_pieces": _Long("file_pieces", "id", "id", "id = ?", "checksum <> {checksum}(content)"),
    **{table: _Long(table, "id", "id", "id = ?", _CONTENT) for table in ("batches", "batch_results")},
    "rosters": _Long("rosters", "id", "id", "id = ?", _CONTENT),
    "tokenizers": _Long("tokenizers", "fingerprint", "fingerprint", "fingerprint = ?", _CONTENT),
    "documents": _Long("documents", "name", "name", "name = ?", _CONTENT),
    "inventory": _Long("documents", "name", "'documents ' || name", _OF_DOCUMENT, _CONTENT),
}
"""By the table that holds the values."""
_AT_ONCE = 200
"""Values can be large, and a statement must be short."""


async def unreadable(database: Reader) -> AsyncIterator[list[Loss]]:
    for kind, (table, key, name, _, _) in _LONG.items():
        async for ends in ranges(database, table, key):
            rows = await database.read(f"SELECT {name} FROM {table} WHERE {key} > $1 AND {key} <= $2", *ends)
            for at in range(0, len(rows), _AT_ONCE):
                names = [row[0] for row in rows[at : at + _AT_ONCE]]
                yield [Loss(kind, each) for each in await _failing(database, kind, names)]


async def clear(database: Database, copy: Reader | None, loss: Loss) -> None:
    """Does nothing unless the row is there and cannot be read."""
    kind, name = loss
    if kind not in _LONG or not await _failing(database, kind, [name]):
        return
    statements = [Statement(f"DELETE FROM {kind} WHERE {_LONG[kind].rows.replace('?', '$1')}", (name,))]
    if kind == "sessions":
        sound = f"SELECT request FROM sessions WHERE {same('id', '$1')} AND checksum = {{checksum}}(request)"
        update = "UPDATE sessions SET request = $2 WHERE id = $1"
        statements = [
            Statement(update, (name, *row)) for row in (await copy.read(sound, name) if copy else ())
        ]
    elif kind == "pages":
        sql = f"{statements[0].sql} AND stop = $2"
        statements = [Statement(sql, (name, stop)) for stop in await _failing_pages(database, name)]
    elif kind == "search_blocks":
        anew = "UPDATE search_words SET words = NULL, block = -1 WHERE user_id = $1"
        statements.append(Statement(anew, (name,)))
    await database.transact(*statements, lock=kind)


async def _failing(database: Reader, kind: str, names: list[str]) -> list[str]:
    *_, rows, bad = _LONG[kind]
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
        one = f"SELECT 1 FROM {rows} AND stop = batch.stop AND {_LONG['pages'].bad}"
        await database.read(f"SELECT count(({one})) FROM {{batch}}", session, batch=batch)

    stops = [stop for (stop,) in await database.read(f"SELECT stop FROM {rows}", session)]
    return list((await apart(read, stops))[1])
