"""Copies the contents of one database into another of the same schema version.

A source is one unchanging moment, except for `copy_sessions` with `ended_only`.
"""

import contextlib
from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Sequence

import msgspec

from enbanc.store.backup.reading import ROWS_AT_ONCE, Reading, copied
from enbanc.store.backup.stamps import OWN, document, minutes_of
from enbanc.store.database import Batch, Database, Reader, Row, Statement
from enbanc.store.errors import Damaged
from enbanc.store.integrity import missed_writes, orphans
from enbanc.store.integrity.inventory import lost_entries, unlisting
from enbanc.store.layout import SESSION_ID, Layout, Table
from enbanc.store.migrations.inventory import LISTED
from enbanc.store.tables import chunks
from enbanc.store.tables.recipes import Recipe
from enbanc.store.tables.registry import Registry

Progress = Callable[[int], None]
"""Told how many more sessions have been copied."""

Endings = dict[str, tuple[str, str | None]]
"""Each session's finish reason and failure."""

IN_A_RECORD = {
    "tombstones": ("id", "number", "deleted_at", "once"),
    "undeletions": ("id", "deleted_at"),
    "expiries": ("id",),
    "choice_versions": ("user_id", "version"),
    "batches": ("id", "finish_reason"),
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
_BYTES_AT_ONCE = 500_000
"""A write has 15 s, so this much gets through a link of 1 Mbit/s with time to spare."""
_OUTSIDE_DIRECTORY = (
    *("live", "pages", "sessions", "coordinators", "uptime", "gateways", "waiting_requests"),
    *("search_words", "search_blocks", "inventory", "chunks", "chunk_refs", "standing_marks"),
)
_OF_MASKING = ("scopes", "terms", "choice_versions")
"""A restore keeps a row of these that a later state has lost."""
_OF_BATCHES = ("files", "file_pieces", "batches", "batch_results", "erasures")
"""A restore takes these from the same moment as the sessions, so that a batch runs again what is missing."""
_OF_USAGE = ("usage_totals", "usage_entries")
"""Likewise, or a session that is restored as open would be counted again when it ends."""
_POSITION = ("id", "epoch", "count", "dropped", "sealed", "tail")
_PAGE = "session BIGINT, start INTEGER, stop INTEGER, data {blob}"
_BETWEEN = "SELECT number FROM sessions WHERE number > $1 AND number <= $2"
_NEVER_FALLS = {"scopes": "revision", "choice_versions": "version"}
CUT_SHORT = ("cancelled", "failed", "roster_retired")
"""The ends that a resumed session would not come to again by itself."""
_LOST_ENDINGS = "endings of lost sessions"
_BLANK = {"TEXT": "''", "{blob}": "{no_bytes}", "BOOLEAN": "FALSE"}


async def copy_all(source: Reader, target: Database, tables: Layout, progress: Progress) -> set[str]:
    """The target may hold ended sessions already, from an earlier moment of the source.

    It lists as lost what the source has lost or cannot read. Returns the tables that had unreadable rows.
    """
    reading = Reading(source, tables)
    await _copy(reading, target, tables["tombstones"])
    await copy_sessions(reading, target, progress)
    for table in tables.values():
        if table.name not in (*_OUTSIDE_DIRECTORY, "tombstones"):
            await _copy(reading, target, table, overrule=table.columns)
    await target.write("UPDATE uptime SET minutes = $1", await minutes_of(source))
    if entries := tables.get("inventory"):  # The target lists what it was given, but not what was lost.
        columns = list(entries.columns)
        async for rows in reading.lost(LISTED.keys() & tables, columns):
            await _write(target, entries, columns, rows, ())
        async for rows in reading.entries("scopes", columns):  # The row may be older than its entry.
            await _write(target, entries, columns, rows, columns)
        await _copy_texts_of_lost_sessions(reading, target)
        await _repeat_missed_writes(reading, target)
        with contextlib.suppress(Damaged):
            if any([found async for found in orphans.losses(source)]):
                reading.damaged.add("sessions")
    return reading.damaged


async def _copy_texts_of_lost_sessions(source: Reading, target: Database) -> None:
    """An earlier copy may have such a session's row, but not all its tokens."""
    pages, live = source.tables["pages"], source.tables["live"]
    columns = [name for name in live.columns if name not in ("owner", "epoch")]
    select = f"SELECT live.epoch + 1, {live.select(columns)}"
    async for lost in lost_entries(target, "id, number", ["sessions"]):
        await _write(target, pages, list(pages.columns), await _pages(source, [x[1] for x in lost]), ())
        tails = await source.matching(live, select, ["id"], [row[:1] for row in lost])
        await _write(target, live, ["epoch", *columns], tails, ())


async def _repeat_missed_writes(source: Reading, target: Database) -> None:
    """The target has made its entries from the rows, and so would forget what only an entry knew."""
    entries = source.tables["inventory"]
    columns = list(entries.columns)
    try:
        async for some in missed_writes.losses(source.database):
            for loss in some:
                if kind := missed_writes.table_of(loss):
                    select = f"SELECT {entries.select(columns)}"
                    rows = await source.matching(entries, select, entries.key, [(loss.id, kind)])
                    await _write(target, entries, columns, rows, columns)
                await missed_writes.repeat(target, loss)
    except Damaged:
        source.damaged.add(entries.name)


async def copy_sessions(
    source: Reading, target: Database, progress: Progress, *, ended_only: bool = False
) -> None:
    """Those that the target lacks, under their own numbers.

    An ended session that has its matter's key changes only by being deleted. So these, which `ended_only`
    picks, can be read from a store in use.
    """
    async for numbers in _numbers(source.database):
        held = {number for (number,) in await target.read(_BETWEEN, numbers[0] - 1, numbers[-1])}
        missing = [(number,) for number in numbers if number not in held]
        for first in range(0, len(missing), _SESSIONS_AT_ONCE):
            progress(await _copy_some(source, target, missing[first : first + _SESSIONS_AT_ONCE], ended_only))


async def _numbers(source: Reader) -> AsyncIterator[list[int]]:
    after, at_once = 0, 10 * ROWS_AT_ONCE
    try:
        [(last,)] = await source.read("SELECT coalesce(max(number), 0) FROM sessions")
        while rows := await source.read(f"{_BETWEEN} ORDER BY number LIMIT {at_once}", after, last):
            yield [number for (number,) in rows]
            after = rows[-1][0]
    except Damaged:  # Another index has them too.
        rest = sorted(n for (n,) in await source.read("SELECT number FROM sessions ORDER BY id") if n > after)
        for first in range(0, len(rest), at_once):
            yield rest[first : first + at_once]


async def copy_record(source: Reader, target: Database, tables: Layout) -> set[str]:
    """Makes a record of removals. Returns the tables that had unreadable rows."""
    reading = Reading(source, tables)
    for name, allowed in IN_A_RECORD.items():
        if table := tables.get(name):
            columns = [column for column in allowed if column in table.columns]
            async for rows in _cut_short(reading) if name == "sessions" else reading.whole(table, columns):
                await _write(target, table, columns, rows, overrule=columns)
    await _repeat_revocations(reading, target)
    if entries := tables.get("inventory"):
        async for rows in reading.lost(["rosters", "tokenizers"], columns := list(entries.columns)):
            await _write(target, entries, columns, rows, ())
    return reading.damaged


async def _cut_short(source: Reading) -> AsyncIterator[Sequence[Row]]:
    """An ending counts if the row or its entry shows it."""
    columns, where = list(IN_A_RECORD["sessions"]), f"finish_reason IN {CUT_SHORT}"
    by_id = source.tables["sessions"]._replace(key=["id"])
    for some in source.rows(by_id, columns, where), source.entries("sessions", columns, where):
        async for rows in some:
            yield rows


async def _repeat_revocations(source: Reading, target: Database) -> None:
    """One counts if the row or its entry shows it. A key whose row is lost lacks only its date and label."""
    keys, columns, revoked = source.tables["keys"], ["id", "user_id", "revoked_at"], "revoked_at IS NOT NULL"
    async for rows in source.lost(["keys"], listed := ["id", *LISTED["keys"].kept]):
        await _write(target, keys, listed, rows, ())
    for some in source.rows(keys, columns, revoked), source.entries("keys", columns, revoked):
        async for rows in some:
            await _write(target, keys, columns, rows, ["revoked_at"])


async def repeat_removals(source: Reader, target: Database, tables: Layout) -> None:
    """Applies what every later state knows, a record of removals included."""
    later, rosters = Reading(source, tables), tables["rosters"]
    endings = await lost_endings(target) | await lost_endings(source)
    for name in "tombstones", "undeletions":
        await _copy(later, target, tables[name])
    await _copy(later, target, tables["users"], overrule=tables["users"].columns)
    await _copy(later, target, tables["keys"])
    await _repeat_revocations(later, target)
    async for rows in later.whole(rosters, list(rosters.columns)):
        await target.write(  # Updating one would end sessions that had finished in time.
            "DELETE FROM rosters WHERE id IN (SELECT id FROM {batch})",
            batch=Batch("id TEXT", [row[:1] for row in rows]),
        )
        await _write(target, rosters, list(rosters.columns), rows, ())
    await _copy(later, target, tables["tokenizers"])
    await _copy(later, target, tables["documents"], overrule=["content"])
    unknown = await _end(target, [(session, *ending) for session, ending in endings.items()])
    async for rows in _cut_short(later):
        unknown |= await _end(target, [row[1:] for row in rows])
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
    kept = batch_of("name TEXT", [*await _keys(later, tables, "documents"), (_LOST_ENDINGS,)])
    others = "NOT IN (SELECT name FROM {batch})"
    await target.transact(
        Statement(f"DELETE FROM documents WHERE name NOT IN {OWN} AND name {others}", batch=kept),
        unlisting("documents", f"i.id {others}", batch=kept),
    )


async def update_precedents(later: Reader, target: Database, tables: Layout, *, has_texts: bool) -> int:
    """Repeats withdrawals, and returns how many precedents were published later and cannot be restored."""
    published = await _keys(later, tables, "precedents")
    kept, withdrawn = batch_of("id TEXT", published), "id NOT IN (SELECT id FROM {batch})"
    await target.transact(
        Statement(f"DELETE FROM precedents WHERE {withdrawn}", batch=kept),
        unlisting("precedents", withdrawn, batch=kept),
    )
    if has_texts:
        await _copy(Reading(later, tables), target, tables["precedents"])
    return len(published) - len(await target.read("SELECT id FROM precedents"))


async def update_private(source: Reader, target: Database, tables: Layout, *, replace: bool) -> None:
    """Takes all other tables, such as matters' terms, from a later state. A record has few of them."""
    later = Reading(source, tables)
    done = {*_OUTSIDE_DIRECTORY, *IN_A_RECORD, *_OF_BATCHES, *_OF_USAGE} - {"expiries", "choice_versions"}
    for table in tables.values():
        if table.name not in done and SESSION_ID not in table.columns:
            if replace and table.name not in _OF_MASKING:
                await target.write(f"DELETE FROM {table.name}")
            await _copy(later, target, table, overrule=table.columns)


async def note_completions(later: Reader, target: Database, tables: Layout) -> None:
    """A batch that had completed is not stopped by what came after its end, such as its file's deletion.

    A later state that lacks the batch has erased it, or is a record from before schema 8. Sessions that were
    really cut short have endings of their own.
    """
    found = Reading(later, tables).whole(tables["batches"], ["id", "finish_reason"])
    others = [row[:1] async for rows in found for row in rows if row[1] != "completed"]
    await target.write(
        """UPDATE batches SET had_completed = TRUE
           WHERE finish_reason IS NULL AND stop_reason IS NULL AND id NOT IN (SELECT id FROM {batch})""",
        batch=Batch("id TEXT", others),
    )


async def place_deletions(backup: Reader, target: Database, tables: Layout, *, is_early: bool) -> None:
    """For tombstones that were numbered otherwise than the backup's sessions. 0 is no place.

    A store that was restored from an earlier state gives numbers again. And releases before 0.3.0 numbered
    a backup's sessions anew, but not its tombstones. Only the places that the backup knows can be trusted.
    """
    place = "UPDATE tombstones SET number = batch.number FROM {batch} WHERE tombstones.id {is_batch_id}"
    async for rows in Reading(target, tables).whole(tables["tombstones"], ["id"]):
        await target.write(place, batch=Batch("number BIGINT, id TEXT", [(0, name) for (name,) in rows]))
    for table in ["sessions"] if is_early else ["sessions", "tombstones"]:
        async for rows in Reading(backup, tables).whole(tables[table], ["number", "id"]):
            await target.write(place, batch=Batch("number BIGINT, id TEXT", rows))


async def clear(database: Database, tables: Layout) -> None:
    for table in reversed(tables.values()):
        if table.name != "uptime":
            key = table.key[0]
            some = f"SELECT {key} FROM {table.name} WHERE {copied(table)} LIMIT {ROWS_AT_ONCE}"
            while await database.write(f"DELETE FROM {table.name} WHERE {key} IN ({some}) RETURNING 1"):
                pass
    await database.write("UPDATE uptime SET minutes = 0")


async def _copy_some(source: Reading, target: Database, numbers: Sequence[Row], ended_only: bool) -> int:
    """Open sessions arrive without an owner, at an epoch that no coordinator has held."""
    table, live = source.tables["sessions"], source.tables["live"]
    names = ["id", "number", "finish_reason"]
    names += [name for name in table.columns if name not in (*names, "owner")]
    keyed = " AND (matter = '' OR matter_key IS NOT NULL)" * ("matter_key" in table.columns)
    where = f"finish_reason IS NOT NULL{keyed}" if ended_only else "TRUE"
    table = table._replace(columns=table.columns | {"number": "BIGINT"})
    rows = await source.matching(table, f"SELECT {table.select(names)}", ["number"], numbers, where)
    unended = [row[:1] for row in rows if row[2] is None]
    tails = await source.matching(live, f"SELECT {live.select(_POSITION)}", ["id"], unended)
    pages_of = {row[1]: list[Row]() for row in rows}
    for page in await _pages(source, list(pages_of)):
        pages_of[page[0]].append(page)
    if "packs" in names:
        packs, request = names.index("packs"), names.index("request")
        await _copy_chunks(source.database, target, {row[0]: row[request] for row in rows if row[packs]})
    for part in _parts(rows, lambda row: _size(row) + sum(map(_size, pages_of[row[1]]))):
        ids = {row[0] for row in part if row[2] is None}
        await target.transact(
            Statement(
                f"""INSERT INTO sessions ({", ".join(names)}) SELECT * FROM {{batch}} WHERE TRUE
                    ORDER BY number ON CONFLICT (number) DO NOTHING""",
                batch=batch_of(table.declare(names), part),
            ),
            Statement(
                """INSERT INTO pages (session, start, stop, data)
                   SELECT * FROM {batch} WHERE TRUE ON CONFLICT DO NOTHING""",
                batch=Batch(_PAGE, [page for row in part for page in pages_of[row[1]]]),
            ),
            Statement(
                """UPDATE live SET epoch = batch.epoch + 1, count = batch.count, dropped = batch.dropped,
                                   sealed = batch.sealed, tail = batch.tail
                   FROM {batch} WHERE live.id {is_batch_id}""",
                batch=Batch(live.declare(_POSITION), [tail for tail in tails if tail[0] in ids]),
            ),
            Statement(  # One whose newest tokens are lost must not seem never to have had any.
                "DELETE FROM live WHERE id IN (SELECT id FROM {batch})",
                batch=Batch("id TEXT", [(name,) for name in ids - {tail[0] for tail in tails}]),
            ),
        )
    return len(rows)


async def _pages(source: Reading, sessions: list[int]) -> list[Row]:
    pages = source.tables["pages"]
    select = f"SELECT {pages.select(pages.columns)}"
    found = await source.matching(pages, select, ["session"], [(each,) for each in sessions])
    if pages.name in source.damaged:  # Those sessions' other pages may be newer than any other copy.
        spoilt = [(each,) for each in {*sessions} - {page[0] for page in found}]
        keys = await source.matching(pages, "SELECT session, stop", ["session"], spoilt)
        found += await source.matching(pages, select, pages.key, keys)
    return found


async def _copy_chunks(source: Reader, target: Database, requests: dict[str, bytes]) -> None:
    """References come first and sessions last. So wherever this stops, a tombstone erases all it left."""
    recipes = {session: recipe for session, each in requests.items() if (recipe := Recipe.decode(each))}
    if refs := [ref for each in recipes.items() for ref in chunks.refs_of(*each)]:
        await target.transact(chunks.referring(refs))
    for recipe in recipes.values():
        with contextlib.suppress(Damaged):  # The references show what is missing.
            for part in _parts(await chunks.lacked_by(target, source, recipe)):
                await target.transact(chunks.adding(part))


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


async def _copy(source: Reading, target: Database, table: Table, overrule: Iterable[str] = ()) -> None:
    """A row that is there already keeps all but the columns to `overrule`."""
    async for rows in source.whole(table, list(table.columns)):
        await _write(target, table, list(table.columns), rows, overrule)


async def _keys(source: Reader, tables: Layout, name: str) -> list[Row]:
    found = Reading(source, tables).whole(tables[name], tables[name].key)
    return list({tuple(row) async for rows in found for row in rows})


async def _write(
    target: Database, table: Table, columns: list[str], rows: Sequence[Row], overrule: Iterable[str]
) -> None:
    blanks = {name: _BLANK.get(table.columns[name], "0") for name in table.required if name not in columns}
    changes = ", ".join(f"{name} = excluded.{name}" for name in overrule if name not in table.key)
    if changes and (rising := _NEVER_FALLS.get(table.name)):
        changes += f" WHERE excluded.{rising} >= {table.name}.{rising}"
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
