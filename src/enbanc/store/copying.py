"""Copies the contents of one database into another of the same schema version, while the first is in use.

No transaction spans the copy. Each session is copied as it was at one moment, and removals are copied
last, so nothing that was deleted or revoked before the copy ended is alive in it.
"""

from collections.abc import AsyncIterator, Callable, Sequence

from enbanc.store.database import Batch, Database, Row
from enbanc.store.layout import SESSION_ID, Layout, Table
from enbanc.store.uptime import Uptime

CLOSED = "closed"
"""The document that says why a database must not be served. It is never copied."""

_SESSIONS_AT_ONCE = 200
_ROWS_AT_ONCE = 2000
_OUTSIDE_DIRECTORY = ("live", "pages", "sessions", "coordinators", "uptime", "search_words", "search_blocks")
_MERGED = {
    "users": "DO NOTHING",
    "keys": "(id) DO UPDATE SET revoked_at = coalesce(keys.revoked_at, excluded.revoked_at)",
    "rosters": """(id) DO UPDATE SET adopted = excluded.adopted,
                  retired_at = coalesce(rosters.retired_at, excluded.retired_at)""",
    "tokenizers": "DO NOTHING",
    "documents": "(name) DO UPDATE SET content = excluded.content",
    "tombstones": "DO NOTHING",
}
"""What a newer copy does to a row that is there already. It replaces the directory's other tables whole."""
_MOVING = ("epoch", "count", "dropped")
"""Columns of `sessions` that `live` overrides while the session is open."""
_CUT_SHORT = "('cancelled', 'failed')"
"""The ends that a resumed session would not come to again by itself."""
_ENDING = "id TEXT, finish_reason TEXT, failure TEXT"
_BLANK = {"TEXT": "''", "FLOAT": "0", "{blob}": "{no_bytes}"}


async def copy_sessions(
    source: Database, target: Database, tables: Layout, progress: Callable[[int], None]
) -> None:
    """Open sessions arrive without an owner, at an epoch that no coordinator has held."""
    table = tables["sessions"]
    fixed = ["id", *(name for name in table.columns if name not in ("id", "number", "owner", *_MOVING))]
    select = f"""
        SELECT {", ".join(f"s.{name}" for name in fixed)},
               {", ".join(f"coalesce(live.{name}, s.{name})" for name in _MOVING)},
               coalesce(live.sealed, s.count), coalesce(live.tail, {{no_bytes}}), s.number
        FROM sessions AS s LEFT JOIN live ON live.id = s.id WHERE s.number > $1 ORDER BY s.number LIMIT $2"""
    names, after = ", ".join([*fixed, *_MOVING]), 0
    position = f"{table.declare(_MOVING)}, sealed INTEGER, tail {{blob}}"
    while rows := await source.read(select, after, _SESSIONS_AT_ONCE):
        await target.write(
            f"""INSERT INTO sessions ({names}) SELECT {names} FROM {{batch}} WHERE TRUE ORDER BY number
                ON CONFLICT DO NOTHING""",
            batch=_batch(f"{table.declare(fixed)}, {position}, number BIGINT", rows),
        )
        await _copy_pages(source, target, [(row[0], row[-1], row[-3]) for row in rows])
        await target.write(
            """UPDATE live SET epoch = batch.epoch + 1, count = batch.count, dropped = batch.dropped,
                               sealed = batch.sealed, tail = batch.tail
               FROM {batch} WHERE live.id {is_batch_id}""",
            batch=Batch(f"id TEXT, {position}", [(row[0], *row[len(fixed) : -1]) for row in rows]),
        )
        for attached in tables.values():
            if SESSION_ID in attached.columns:
                await _copy_matching(source, target, attached, SESSION_ID, [row[0] for row in rows])
        after = rows[-1][-1]
        progress(len(rows))
    await Uptime(target).advance(await Uptime(source).minutes())


async def copy_directory(source: Database, target: Database, tables: Layout) -> None:
    """Everything but sessions. Copied over an earlier state, it brings no removed thing back."""
    for table in sorted(_directory(tables), key=lambda table: table.name == "tombstones"):
        if table.name not in _MERGED:
            await target.write(f"DELETE FROM {table.name}")
        async for rows in _read(source, table):
            if table.name == "keys":  # a key's user may be newer than the copy of `users`
                await _copy_matching(source, target, tables["users"], "id", [row[1] for row in rows])
            await _write(target, table, rows)
    await target.write("UPDATE rosters SET retired_at = retired_at")  # ends the retired rosters' sessions


async def copy_endings(source: Database, target: Database, tables: Layout) -> None:
    """Copies each session that was cut short, but only as its id and how it ended."""
    blanks = {
        name: _BLANK[tables["sessions"].columns[name]]
        for name in ("user_id", "roster", "matter", "created_at", "words", "request")
        if name in tables["sessions"].columns  # schema 1 has `words`
    }
    select = f"""SELECT id, finish_reason, failure, number FROM sessions
                 WHERE number > $1 ORDER BY number LIMIT {_ROWS_AT_ONCE}"""
    after = 0
    while rows := await source.read(select, after):
        await target.write(
            f"""INSERT INTO sessions (id, finish_reason, failure, {", ".join(blanks)})
                SELECT id, finish_reason, failure, {", ".join(blanks.values())} FROM {{batch}}
                WHERE finish_reason IN {_CUT_SHORT}""",
            batch=Batch(_ENDING, [row[:-1] for row in rows]),
        )
        after = rows[-1][-1]


async def repeat_endings(source: Database, target: Database) -> None:
    """Ends the target's open sessions that the source, a later state, knows to have been cut short."""
    endings = await source.read(
        f"""SELECT id, finish_reason, failure FROM sessions
            WHERE id IN (SELECT id FROM {{batch}}) AND finish_reason IN {_CUT_SHORT}""",
        batch=_batch("id TEXT", await target.read("SELECT id FROM live")),
    )
    await target.write(
        """UPDATE live SET finish_reason = batch.finish_reason, failure = batch.failure
           FROM {batch} WHERE live.id {is_batch_id}""",
        batch=_batch(_ENDING, endings),
    )


async def holds_data(database: Database) -> bool:
    return any([await database.read(f"SELECT 1 FROM {table} LIMIT 1") for table in ("sessions", "users")])


async def clear(database: Database, tables: Layout) -> None:
    for table in reversed(tables.values()):
        if table.name != "uptime":
            key = table.key[0]
            some = f"SELECT {key} FROM {table.name} WHERE {_copied(table)} LIMIT {_ROWS_AT_ONCE}"
            while await database.write(f"DELETE FROM {table.name} WHERE {key} IN ({some}) RETURNING 1"):
                pass
    await database.write("UPDATE uptime SET minutes = 0")


def _directory(tables: Layout) -> list[Table]:
    return [
        table
        for table in tables.values()
        if table.name not in _OUTSIDE_DIRECTORY and SESSION_ID not in table.columns
    ]


def _copied(table: Table) -> str:
    return f"name <> '{CLOSED}'" if table.name == "documents" else "TRUE"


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
        batch=_batch("id TEXT, start INTEGER, stop INTEGER, data {blob}", pages),
    )


async def _copy_matching(
    source: Database, target: Database, table: Table, column: str, ids: Sequence[str]
) -> None:
    rows = await source.read(
        f"SELECT {', '.join(table.columns)} FROM {table.name} WHERE {column} IN (SELECT id FROM {{batch}})",
        batch=Batch("id TEXT", [(each,) for each in ids]),
    )
    await _write(target, table, rows)


async def _read(source: Database, table: Table) -> AsyncIterator[Sequence[Row]]:
    names, key = list(table.columns), ", ".join(table.key)
    select = f"SELECT {', '.join(names)} FROM {table.name} WHERE {_copied(table)}"
    order = f"ORDER BY {key} LIMIT {_ROWS_AT_ONCE}"
    places = ", ".join(f"${n + 1}" for n in range(len(table.key)))
    rows = await source.read(f"{select} {order}")
    while rows:
        yield rows
        last = [rows[-1][names.index(name)] for name in table.key]
        rows = await source.read(f"{select} AND ({key}) > ({places}) {order}", *last)


async def _write(target: Database, table: Table, rows: Sequence[Row]) -> None:
    names = ", ".join(table.columns)
    await target.write(
        f"""INSERT INTO {table.name} ({names}) SELECT {names} FROM {{batch}} WHERE TRUE
            ON CONFLICT {_MERGED.get(table.name, "DO NOTHING")}""",
        batch=_batch(table.declare(table.columns), rows),
    )


def _batch(columns: str, rows: Sequence[Row]) -> Batch:
    """Rows read from either database, fit for writing to either: SQLite returns booleans as numbers."""
    flags = [column.endswith("BOOLEAN") for column in columns.split(",")]
    return Batch(
        columns,
        [
            [
                bool(value) if flag and value is not None else value
                for flag, value in zip(flags, row, strict=True)
            ]
            for row in rows
        ],
    )
