"""Copies the contents of one database into another of the same schema version.

A source is one unchanging moment, except for `copy_sessions` with `ended_only`.
"""

from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Sequence

import msgspec

from enbanc.store.backup.stamps import OWN, document, table_names
from enbanc.store.database import Batch, Database, Reader, Row, Statement, same
from enbanc.store.integrity.inventory import lost_entries, unlisting
from enbanc.store.layout import SESSION_ID, Layout, Table
from enbanc.store.migrations.inventory import LISTED
from enbanc.store.tables import chunks
from enbanc.store.tables.recipes import Recipe
from enbanc.store.tables.registry import Registry
from enbanc.store.tables.uptime import MINUTES, Uptime

Progress = Callable[[int], None]
"""Told how many more sessions have been copied."""

Endings = dict[str, tuple[str, str | None]]
"""Each session's finish reason and failure."""

IN_A_RECORD = {
    "tombstones": ("id", "number", "deleted_at", "once"),
    "undeletions": ("id", "deleted_at"),
    "users": ("id", "name", "firm", "admin", "email", "issuer"),
    "keys": ("id", "user_id", "created_at", "revoked_at", "origin", "expires_at"),
    "rosters": ("id", "adopted", "created_at", "retired_at", "content"),
    "tokenizers": ("fingerprint", "content"),
    "documents": ("name", "content"),
    "precedents": ("id",),
    "sessions": ("number", "id", "finish_reason", "failure"),
}
"""All that a record of removals holds; of sessions, only those cut short. docs/backups.md sums it up.

It is kept with less care than the store, so nothing that a lawyer typed may be added, not even a key's label.
"""

_SESSIONS_AT_ONCE = 200
_ROWS_AT_ONCE = 2000
_BYTES_AT_ONCE = 500_000
"""A write has 15 s, so this much gets through a link of 1 Mbit/s with time to spare."""
_OUTSIDE_DIRECTORY = (
    *("live", "pages", "sessions", "coordinators", "uptime", "gateways", "waiting_requests"),
    *("search_words", "search_blocks", "inventory", "chunks", "chunk_refs"),
)
_GO_WITH_SESSIONS = ("scopes", "terms", "choice_versions")
"""Their rows go only with sessions, if ever. So a restore keeps one that a later state has lost."""
_OF_BATCHES = ("files", "file_pieces", "batches", "batch_results", "erasures")
"""A restore takes these from the same moment as the sessions, so that a batch runs again what is missing."""
_OF_USAGE = ("usage_totals", "usage_entries")
"""Likewise, or a session that is restored as open would be counted again when it ends."""
_MOVING = ("epoch", "count", "dropped")
"""Columns of `sessions` that `live` overrides while the session is open."""
CUT_SHORT = ("cancelled", "failed", "roster_retired")
"""The ends that a resumed session would not come to again by itself."""
_LOST_ENDINGS = "endings of lost sessions"
_BLANK = {"TEXT": "''", "{blob}": "{no_bytes}", "BOOLEAN": "FALSE"}


async def copy_all(source: Reader, target: Database, tables: Layout, progress: Progress) -> None:
    """The target may hold ended sessions already, from an earlier moment of the source."""
    await _copy(source, target, tables["tombstones"])
    await copy_sessions(source, target, tables, progress)
    for table in tables.values():
        if table.name not in (*_OUTSIDE_DIRECTORY, "tombstones"):
            await _copy(source, target, table, overrule=table.columns)
    await Uptime(target).advance((await source.read(MINUTES))[0][0])
    if entries := tables.get("inventory"):  # The target lists what it was given, but not what was lost.
        columns = list(entries.columns)
        async for rows in lost_entries(source, ", ".join(columns), LISTED.keys() & tables):
            await _write(target, entries, columns, rows, ())


async def copy_sessions(
    source: Reader, target: Database, tables: Layout, progress: Progress, *, ended_only: bool = False
) -> None:
    """Those that the target lacks, under their own numbers.

    An ended session that has its matter's key changes only by being deleted. So these, which `ended_only`
    picks, can be read from a store in use.
    """
    [(last,)] = await source.read("SELECT coalesce(max(number), 0) FROM sessions")
    between, after = "SELECT number FROM sessions WHERE number > $1 AND number <= $2", 0
    while rows := await source.read(f"{between} ORDER BY number LIMIT {10 * _ROWS_AT_ONCE}", after, last):
        held = {number for (number,) in await target.read(between, after, rows[-1][0])}
        missing, after = [(number,) for (number,) in rows if number not in held], rows[-1][0]
        for first in range(0, len(missing), _SESSIONS_AT_ONCE):
            numbers = Batch("number BIGINT", missing[first : first + _SESSIONS_AT_ONCE])
            progress(await _copy_some(source, target, tables["sessions"], numbers, ended_only))


async def copy_record(source: Reader, target: Database, tables: Layout) -> None:
    """Makes a record of removals."""
    for name, allowed in IN_A_RECORD.items():
        if table := tables.get(name):
            columns = [column for column in allowed if column in table.columns]
            async for rows in _read(source, table, columns):
                if name == "sessions":
                    rows = [row for row in rows if row[columns.index("finish_reason")] in CUT_SHORT]
                await _write(target, table, columns, rows, overrule=columns)


async def repeat_removals(later: Reader, target: Database, tables: Layout) -> None:
    """Applies what every later state knows, a record of removals included."""
    endings = await lost_endings(target) | await lost_endings(later)
    await _copy(later, target, tables["tombstones"])
    await _copy(later, target, tables["undeletions"])
    await _copy(later, target, tables["users"], overrule=tables["users"].columns)
    await _copy(later, target, tables["keys"])
    await target.write(
        "UPDATE keys SET revoked_at = batch.revoked_at FROM {batch} WHERE keys.id {is_batch_id}",
        batch=batch_of(
            "id TEXT, revoked_at FLOAT",
            await later.read("SELECT id, revoked_at FROM keys WHERE revoked_at IS NOT NULL"),
        ),
    )
    await target.write(  # Updating one would end sessions that had finished in time.
        "DELETE FROM rosters WHERE id IN (SELECT id FROM {batch})",
        batch=batch_of("id TEXT", await later.read("SELECT id FROM rosters")),
    )
    await _copy(later, target, tables["rosters"])
    await _copy(later, target, tables["tokenizers"])
    await _copy(later, target, tables["documents"], overrule=["content"])
    unknown = await _end(target, [(session, *ending) for session, ending in endings.items()])
    async for rows in _read(later, tables["sessions"], ["number", "id", "finish_reason", "failure"]):
        unknown |= await _end(target, [row[1:] for row in rows if row[2] in CUT_SHORT])
    if endings or unknown:
        await Registry(target).put(_LOST_ENDINGS, msgspec.json.encode(unknown))


async def lost_endings(database: Reader) -> Endings:
    """Of sessions that a restore lacked, or had with another ending. Another backup may hold them open."""
    return msgspec.json.decode(await document(database, _LOST_ENDINGS) or b"{}", type=Endings)


async def _end(target: Database, endings: Sequence[Row]) -> Endings:
    """Ends those of these sessions that are open, and returns the endings that the target still lacks."""
    if not endings:
        return {}
    batch = batch_of("id TEXT, finish_reason TEXT, failure TEXT", endings)
    await target.write(
        """UPDATE live SET finish_reason = batch.finish_reason, failure = batch.failure
           FROM {batch} WHERE live.id {is_batch_id}""",
        batch=batch,
    )
    unknown = await target.read(
        """SELECT * FROM {batch} WHERE NOT EXISTS
           (SELECT 1 FROM sessions AS s WHERE s.id = batch.id AND s.finish_reason = batch.finish_reason)
           AND NOT EXISTS (SELECT 1 FROM tombstones WHERE id = batch.id)""",
        batch=batch,
    )
    return {session: (reason, failure) for session, reason, failure in unknown}


async def update_documents(later: Reader, target: Database, tables: Layout) -> None:
    """Repeats the deletion of documents, such as a server's cap or dispute."""
    kept = batch_of("name TEXT", [*await _keys(later, tables["documents"]), (_LOST_ENDINGS,)])
    others = "NOT IN (SELECT name FROM {batch})"
    await target.transact(
        Statement(f"DELETE FROM documents WHERE name NOT IN {OWN} AND name {others}", batch=kept),
        unlisting("documents", f"i.id {others}", batch=kept),
    )


async def update_precedents(later: Reader, target: Database, tables: Layout, *, has_texts: bool) -> int:
    """Repeats withdrawals, and returns how many precedents were published later and cannot be restored."""
    published = await _keys(later, tables["precedents"])
    kept, withdrawn = batch_of("id TEXT", published), "id NOT IN (SELECT id FROM {batch})"
    await target.transact(
        Statement(f"DELETE FROM precedents WHERE {withdrawn}", batch=kept),
        unlisting("precedents", withdrawn, batch=kept),
    )
    if has_texts:
        await _copy(later, target, tables["precedents"])
    return len(published) - len(await target.read("SELECT id FROM precedents"))


async def update_private(later: Reader, target: Database, tables: Layout, *, replace: bool) -> None:
    """Takes what no record of removals may hold, such as matters' terms, from a later state."""
    for table in tables.values():
        if (
            table.name not in (*_OUTSIDE_DIRECTORY, *IN_A_RECORD, *_OF_BATCHES, *_OF_USAGE)
            and SESSION_ID not in table.columns
        ):
            if replace and table.name not in _GO_WITH_SESSIONS:
                await target.write(f"DELETE FROM {table.name}")
            await _copy(later, target, table, overrule=table.columns)


async def place_deletions(backup: Reader, target: Database, tables: Layout, *, is_early: bool) -> None:
    """For tombstones that were numbered otherwise than the backup's sessions. 0 is no place.

    A store that was restored from an earlier state gives numbers again. And releases before 0.3.0 numbered
    a backup's sessions anew, but not its tombstones. Only the places that the backup knows can be trusted.
    """
    place = "UPDATE tombstones SET number = batch.number FROM {batch} WHERE tombstones.id {is_batch_id}"
    async for rows in _read(target, tables["tombstones"], ["id"]):
        await target.write(place, batch=Batch("number BIGINT, id TEXT", [(0, name) for (name,) in rows]))
    for table in ["sessions"] if is_early else ["sessions", "tombstones"]:
        async for rows in _read(backup, tables[table], ["number", "id"]):
            await target.write(place, batch=Batch("number BIGINT, id TEXT", rows))


async def clear(database: Database, tables: Layout) -> None:
    for table in reversed(tables.values()):
        if table.name != "uptime":
            key = table.key[0]
            some = f"SELECT {key} FROM {table.name} WHERE {_copied(table)} LIMIT {_ROWS_AT_ONCE}"
            while await database.write(f"DELETE FROM {table.name} WHERE {key} IN ({some}) RETURNING 1"):
                pass
    await database.write("UPDATE uptime SET minutes = 0")


async def _copy_some(source: Reader, target: Database, table: Table, numbers: Batch, ended_only: bool) -> int:
    """Open sessions arrive without an owner, at an epoch that no coordinator has held."""
    fixed = ["id", *(name for name in table.columns if name not in ("id", "number", "owner", *_MOVING))]
    keyed = " AND (s.matter = '' OR s.matter_key IS NOT NULL)" * ("matter_key" in table.columns)
    rows = await source.read(
        f"""SELECT {", ".join(f"s.{name}" for name in fixed)},
                   {", ".join(f"coalesce(live.{name}, s.{name})" for name in _MOVING)},
                   coalesce(live.sealed, s.count), coalesce(live.tail, {{no_bytes}}), s.number
            FROM sessions AS s LEFT JOIN live ON {same("live.id", "s.id")}
            WHERE s.number IN (SELECT number FROM {{batch}})
            {f"AND s.finish_reason IS NOT NULL{keyed}" * ended_only}""",
        batch=numbers,
    )
    pages = await source.read(
        f"""SELECT session, start, stop, data FROM {{batch}} CROSS JOIN pages
            WHERE {same("pages.session", "batch.number")}""",
        batch=Batch("number BIGINT", [(row[-1],) for row in rows]),
    )
    if "packs" in fixed:
        packs, request = fixed.index("packs"), fixed.index("request")
        await _copy_chunks(source, target, {row[0]: row[request] for row in rows if row[packs]})
    pages_of: dict[int, list[Row]] = {row[-1]: [] for row in rows}
    for page in pages:
        pages_of[page[0]].append(page)
    for part in _parts(rows, lambda row: _size(row) + sum(map(_size, pages_of[row[-1]]))):
        await _write_sessions(
            target, table, fixed, part, [page for row in part for page in pages_of[row[-1]]]
        )
    return len(rows)


async def _copy_chunks(source: Reader, target: Database, requests: dict[str, bytes]) -> None:
    """References come first and sessions last. So wherever this stops, a tombstone erases all it left."""
    recipes = {session: recipe for session, each in requests.items() if (recipe := Recipe.decode(each))}
    if refs := [ref for each in recipes.items() for ref in chunks.refs_of(*each)]:
        await target.transact(chunks.referring(refs))
    for recipe in recipes.values():
        for part in _parts(await chunks.lacked_by(target, source, recipe)):
            await target.transact(chunks.adding(part))


async def _write_sessions(
    target: Database, table: Table, fixed: list[str], rows: Sequence[Row], pages: Sequence[Row]
) -> None:
    names = ", ".join([*fixed, *_MOVING, "number"])
    position = f"{table.declare(_MOVING)}, sealed INTEGER, tail {{blob}}"
    await target.transact(
        Statement(
            f"""INSERT INTO sessions ({names}) SELECT {names} FROM {{batch}} WHERE TRUE ORDER BY number
                ON CONFLICT (number) DO NOTHING""",
            batch=batch_of(f"{table.declare(fixed)}, {position}, number BIGINT", rows),
        ),
        Statement(
            "INSERT INTO pages (session, start, stop, data) "
            "SELECT * FROM {batch} WHERE TRUE ON CONFLICT DO NOTHING",
            batch=batch_of("session BIGINT, start INTEGER, stop INTEGER, data {blob}", pages),
        ),
        Statement(
            """UPDATE live SET epoch = batch.epoch + 1, count = batch.count, dropped = batch.dropped,
                               sealed = batch.sealed, tail = batch.tail
               FROM {batch} WHERE live.id {is_batch_id}""",
            batch=Batch(f"id TEXT, {position}", [(row[0], *row[len(fixed) : -1]) for row in rows]),
        ),
    )


def _size(row: Row) -> int:
    values = (value.encode() if isinstance(value, str) else value for value in row)
    return sum(4 + (len(value) if isinstance(value, bytes) else 8) for value in values)


def _parts(rows: Sequence[Row], size: Callable[[Row], int] = _size) -> Iterator[list[Row]]:
    """As much as one write may carry. A larger row goes alone."""
    part: list[Row] = []
    total = 0
    for row in rows:
        if total + (more := size(row)) > _BYTES_AT_ONCE and part:
            yield part
            part, total = [], 0
        part.append(row)
        total += more
    if part:
        yield part


def _copied(table: Table) -> str:
    return f"name NOT IN {OWN}" if table.name == "documents" else "TRUE"


async def _copy(source: Reader, target: Database, table: Table, overrule: Iterable[str] = ()) -> None:
    """A row that is there already keeps all but the columns to `overrule`."""
    async for rows in _read(source, table, list(table.columns)):
        await _write(target, table, list(table.columns), rows, overrule)


async def _read(source: Reader, table: Table, columns: list[str]) -> AsyncIterator[Sequence[Row]]:
    """With lost rows, if the inventory repeats these columns. A gap would undo a removal, or feign one."""
    listing = LISTED.get(table.name)
    if listing and {*columns} <= {listing.key, *listing.kept} and "inventory" in await table_names(source):
        repeated = ", ".join("id" if name == listing.key else name for name in columns)
        async for rows in lost_entries(source, repeated, [table.name]):
            if rows:
                yield rows
    key = ", ".join(table.key)
    select = f"SELECT {', '.join(columns)} FROM {table.name} WHERE {_copied(table)}"
    order = f"ORDER BY {key} LIMIT {_ROWS_AT_ONCE}"
    places = ", ".join(f"${n + 1}" for n in range(len(table.key)))
    rows = await source.read(f"{select} {order}")
    while rows:
        yield rows
        if len(rows) < _ROWS_AT_ONCE:
            return
        last = [rows[-1][columns.index(name)] for name in table.key]
        rows = await source.read(f"{select} AND ({key}) > ({places}) {order}", *last)


async def _keys(source: Reader, table: Table) -> list[Row]:
    return [row async for rows in _read(source, table, list(table.key)) for row in rows]


async def _write(
    target: Database, table: Table, columns: list[str], rows: Sequence[Row], overrule: Iterable[str]
) -> None:
    blanks = {name: _BLANK.get(table.columns[name], "0") for name in table.required if name not in columns}
    changes = ", ".join(f"{name} = excluded.{name}" for name in overrule if name not in table.key)
    sql = f"""INSERT INTO {table.name} ({", ".join([*columns, *blanks])})
              SELECT {", ".join([*columns, *blanks.values()])} FROM {{batch}} WHERE TRUE
              ON CONFLICT ({", ".join(table.key)}) DO {f"UPDATE SET {changes}" if changes else "NOTHING"}"""
    for part in _parts(rows):
        await target.write(sql, batch=batch_of(table.declare(columns), part))


def batch_of(columns: str, rows: Sequence[Row]) -> Batch:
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
