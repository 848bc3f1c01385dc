"""Copies the contents of one database into another, of either kind, while the first is in use.

No transaction spans the copy. Each session is copied as it was at one moment, and removals are copied
last, so nothing that was deleted or revoked before the copy ended is alive in it.
"""

from collections.abc import AsyncIterator, Callable, Sequence
from typing import NamedTuple

from enbanc.store.database import Batch, Database, Row
from enbanc.store.uptime import Uptime

CLOSED = "closed"
"""The document that says why a database must not be served. It is never copied."""

_SESSIONS_AT_ONCE = 200
_ROWS_AT_ONCE = 2000


class _Table(NamedTuple):
    name: str
    columns: str
    """With their types, the key first."""
    where: str = "TRUE"
    on_conflict: str = "DO NOTHING"


_USERS = _Table("users", "id TEXT, name TEXT, firm TEXT, admin BOOLEAN")
_KEYS = _Table(
    "keys",
    "id TEXT, user_id TEXT, created_at FLOAT, revoked_at FLOAT",
    on_conflict="(id) DO UPDATE SET revoked_at = coalesce(keys.revoked_at, excluded.revoked_at)",
)
_ROSTERS = _Table(
    "rosters",
    "id TEXT, adopted INTEGER, created_at FLOAT, retired_at FLOAT, content {blob}",
    on_conflict="""(id) DO UPDATE SET adopted = excluded.adopted,
                   retired_at = coalesce(rosters.retired_at, excluded.retired_at)""",
)
_TOKENIZERS = _Table("tokenizers", "fingerprint TEXT, content {blob}")
_DOCUMENTS = _Table(
    "documents",
    "name TEXT, content {blob}",
    f"name <> '{CLOSED}'",
    "(name) DO UPDATE SET content = excluded.content",
)
_TOMBSTONES = _Table("tombstones", "id TEXT, number BIGINT, deleted_at FLOAT")

_FIXED = """id TEXT, once {blob}, user_id TEXT, roster TEXT, matter TEXT, created_at FLOAT, minute BIGINT,
            finish_reason TEXT, failure TEXT, words TEXT, request {blob}"""
_MOVING = "epoch INTEGER, count INTEGER, dropped FLOAT"


async def copy_sessions(source: Database, target: Database, progress: Callable[[int], None]) -> None:
    """Open sessions arrive without an owner, at an epoch that no coordinator has held."""
    fixed, moving = _names(_FIXED), _names(_MOVING)
    select = f"""
        SELECT {", ".join(f"s.{name}" for name in fixed)},
               {", ".join(f"coalesce(live.{name}, s.{name})" for name in moving)},
               coalesce(live.sealed, s.count), coalesce(live.tail, {{no_bytes}}), s.number
        FROM sessions AS s LEFT JOIN live ON live.id = s.id WHERE s.number > $1 ORDER BY s.number LIMIT $2"""
    names, after = ", ".join(fixed + moving), 0
    while rows := await source.read(select, after, _SESSIONS_AT_ONCE):
        sessions = Batch(f"{_FIXED}, {_MOVING}, sealed INTEGER, tail {{blob}}, number BIGINT", _plain(rows))
        await target.write(
            f"""INSERT INTO sessions ({names}) SELECT {names} FROM {{batch}} WHERE TRUE ORDER BY number
                ON CONFLICT DO NOTHING""",
            batch=sessions,
        )
        await _copy_pages(source, target, [(row[0], row[-1], row[-3]) for row in rows])
        await target.write(
            """UPDATE live SET epoch = batch.epoch + 1, count = batch.count, dropped = batch.dropped,
                               sealed = batch.sealed, tail = batch.tail
               FROM {batch} WHERE live.id {is_batch_id}""",
            batch=Batch(
                f"id TEXT, {_MOVING}, sealed INTEGER, tail {{blob}}",
                [(row[0], *row[len(fixed) : -1]) for row in rows],
            ),
        )
        after = rows[-1][-1]
        progress(len(rows))
    await Uptime(target).advance(await Uptime(source).minutes())


async def copy_directory(source: Database, target: Database) -> None:
    """Everything but sessions. Copied over an earlier state, it brings no removed thing back."""
    async for keys in _read(source, _KEYS):
        users = await source.read(
            f"SELECT {', '.join(_names(_USERS.columns))} FROM users WHERE id IN (SELECT id FROM {{batch}})",
            batch=Batch("id TEXT", [(key[1],) for key in keys]),
        )
        await _write(target, _USERS, users)
        await _write(target, _KEYS, keys)
    for table in _USERS, _ROSTERS, _TOKENIZERS, _DOCUMENTS, _TOMBSTONES:
        async for rows in _read(source, table):
            await _write(target, table, rows)
    await target.write("UPDATE rosters SET retired_at = retired_at")  # ends the retired rosters' sessions


async def holds_data(database: Database) -> bool:
    return any([await database.read(f"SELECT 1 FROM {table} LIMIT 1") for table in ("sessions", "users")])


async def clear(database: Database) -> None:
    for table in "live", "pages", "sessions":
        while await database.write(_delete_some(table)):
            pass
    for each in _KEYS, _USERS, _ROSTERS, _TOKENIZERS, _DOCUMENTS, _TOMBSTONES:
        await database.write(f"DELETE FROM {each.name} WHERE {each.where}")
    await database.write("UPDATE uptime SET minutes = 0")


def _delete_some(table: str) -> str:
    key = "session" if table == "pages" else "id"
    return f"DELETE FROM {table} WHERE {key} IN (SELECT {key} FROM {table} LIMIT {_ROWS_AT_ONCE}) RETURNING 1"


async def _copy_pages(source: Database, target: Database, sessions: Sequence[Row]) -> None:
    """Pages never change, so those up to a session's `sealed` match the moment at which it was read."""
    pages = await source.read(
        """SELECT batch.id, start, stop, data FROM {batch} CROSS JOIN pages
           WHERE pages.session = batch.number AND stop <= batch.sealed""",
        batch=Batch("id TEXT, number BIGINT, sealed INTEGER", sessions),
    )
    await target.write(
        """INSERT INTO pages SELECT (SELECT number FROM sessions WHERE id = batch.id), start, stop, data
           FROM {batch} WHERE TRUE ON CONFLICT DO NOTHING""",
        batch=Batch("id TEXT, start INTEGER, stop INTEGER, data {blob}", _plain(pages)),
    )


async def _read(source: Database, table: _Table) -> AsyncIterator[Sequence[Row]]:
    names, after = _names(table.columns), ""
    select = f"""SELECT {", ".join(names)} FROM {table.name}
                 WHERE {names[0]} > $1 AND {table.where} ORDER BY {names[0]} LIMIT $2"""
    while rows := await source.read(select, after, _ROWS_AT_ONCE):
        yield rows
        after = rows[-1][0]


async def _write(target: Database, table: _Table, rows: Sequence[Row]) -> None:
    names = ", ".join(_names(table.columns))
    if table is _USERS:  # SQLite has no booleans
        rows = [(*row[:-1], bool(row[-1])) for row in rows]
    await target.write(
        f"""INSERT INTO {table.name} ({names}) SELECT {names} FROM {{batch}} WHERE TRUE
            ON CONFLICT {table.on_conflict}""",
        batch=Batch(table.columns, _plain(rows)),
    )


def _names(columns: str) -> list[str]:
    return [column.split()[0] for column in columns.split(",")]


def _plain(rows: Sequence[Row]) -> list[Row]:
    return [tuple(row) for row in rows]
