"""Brings lost rows back from an earlier copy, while the store serves.

Only a row that the inventory lists comes back, so nothing does that was deleted. The copy gives the columns
that never change, and the inventory the rest, so no revocation, ending or retirement is undone.
"""

import contextlib
import itertools
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

from enbanc.store.address import is_replicated, sqlite_path
from enbanc.store.backup import backups
from enbanc.store.backup.copying import batch_of
from enbanc.store.backup.stamps import INSTALLATION, REMOVALS, why_closed
from enbanc.store.checksums import flawed, unsound
from enbanc.store.database import Batch, Database, Reader, Statement
from enbanc.store.errors import Damaged, StoreError
from enbanc.store.integrity import (
    catalogue,
    checking,
    dependants,
    lost_chunks,
    lost_scopes,
    missed_writes,
    orphans,
    values,
)
from enbanc.store.integrity.inventory import Loss, absent, same, unlisting
from enbanc.store.layout import layout
from enbanc.store.migrations import MIGRATIONS
from enbanc.store.migrations.inventory import LISTED
from enbanc.store.opening import existing_store, snapshot
from enbanc.store.tables.sessions import Sessions

_TABLES = layout(MIGRATIONS)
_LATER_EPOCH = 1 << 16
"""Added to a session's epoch when its own is lost, so that no former owner can write."""
_ENTRY = f"inventory AS i WHERE {same('i.id', '$1')} AND i.kind = 'sessions'"
_HOLD = Statement(f"SELECT 1 FROM {_ENTRY} {{for_share}}", guard=True)
"""Keeps the session from being ended or deleted meanwhile."""
_BESIDE = {"live": "pages", "scopes": "terms"}
"""The other table that a loss of this kind may be in."""
_SEALED = "(SELECT coalesce(max(stop), 0) FROM pages WHERE session = s.number)"


class Merged(NamedTuple):
    restored: int
    """How many losses were made good."""
    missing: list[Loss]


async def check(address: str | Path) -> list[Loss]:
    async with existing_store(address) as database:
        broken = [Loss("database", f"index {name}") for name in await _broken_indexes(address)]
        return await check_database(database) + broken


async def _broken_indexes(address: str | Path) -> dict[str, str]:
    """SQLite's own check covers its indexes."""
    if sqlite_path(address):
        return {}
    async with snapshot(address) as moment:
        return await catalogue.broken_indexes(moment)


async def check_database(database: Database) -> list[Loss]:
    return await checking.losses(database)


async def lost_in(scratch: Database, wanted: set[Loss], store: Reader) -> set[Loss]:
    """Those that a scratch copy lacks too: all, if it cannot be checked.

    Its indexes are rebuilt, since they may have dropped rows that it still has, or lead past a table's end.
    And only a session's row shows whether its text is whole, so it is given any that the store has got back.
    """
    for tables in tables_of(wanted), _TABLES:
        for table in tables:
            with contextlib.suppress(StoreError):
                await scratch.reindex(table)
        found = await checking.losses(scratch)
        if all(loss.kind != "database" for loss in found):
            break
    else:
        return wanted
    parents = {Loss("sessions", name) for kind, name in wanted if kind in ("live", "pages", "chunks")}
    if hiding := parents.intersection(found) - wanted:
        await scratch.reindex("sessions")
        for kind, name in hiding:
            with contextlib.suppress(Damaged):
                await _insert(scratch, store, kind, name)
        found = await checking.losses(scratch)
    if hiding := {Loss("chunk_refs", name) for kind, name in wanted if kind == "chunks"}.intersection(found):
        await scratch.reindex("chunk_refs")
        for loss in hiding:
            await lost_chunks.mend(scratch, None, loss)
        found = await checking.losses(scratch)
    return wanted.intersection(found)


async def merge(address: str | Path, copy: str | Path | None) -> Merged:
    """`copy` is a full backup or another store. With none, it mends what the store itself still knows."""
    async with existing_store(address) as database:
        if copy is None:
            tables = set((await _broken_indexes(address)).values())
            if not (sqlite_path(address) or is_replicated(str(address))):  # Its standbys have the page.
                await catalogue.mend(database, tables)
            for table in itertools.filterfalse(catalogue.is_system, tables):
                await database.reindex(table)
        if await checking.recorded(database):  # No check sees that the index of a list lacks a row.
            for table in "sessions", "search_words", "keys", "files", "batches":
                await database.reindex(table)
        if copy is None:
            return await merge_from(database, None)
        async with backups.checked(copy) as source:
            return await merge_from(database, source.database)


async def merge_from(database: Database, copy: Reader | None, left: Sequence[Loss] = ()) -> Merged:
    """As `merge`, for a copy in the present schema.

    One who has many copies passes what the last merge `left` missing, which saves a check and the indexes'
    rebuilding. An open session's tail that then turns out lost is left too, since a later copy may have more.
    """
    if copy is not None:
        if await why_closed(copy) == REMOVALS:
            raise StoreError("a record of removals holds no texts: name a full backup")
        if not await same_installation(database, copy):
            raise StoreError("the copy belongs to another installation; nothing was changed")
    seen: set[Loss] = set()
    fresh = missing = list(left) or await checking.losses(database)
    while fresh:  # A session's row shows what else it lacks.
        seen.update(fresh)
        for table in tables_of(set(fresh).difference(left)):
            await database.reindex(table)
        order = [
            "migrations",
            *missed_writes.KINDS,
            "inventory",
            *LISTED,
            "live",
            "pages",
            *lost_chunks.KINDS,
            "search_words",
            "search_blocks",
            "scope_entries",
            "scopes",
            orphans.KIND,
            "database",
        ]
        for loss in sorted(fresh, key=lambda each: order.index(each.kind)):
            if left and loss.kind == "live" and loss not in left:
                continue
            with contextlib.suppress(Damaged):  # in the copy, or in a page that must be written
                if loss.kind == "batch_results" and copy and await _is_outdated(database, copy, loss.id):
                    continue
                await values.clear(database, copy, loss)
                await _mend(database, copy, loss)
        missing = await checking.losses(database)
        fresh = [loss for loss in missing if loss not in seen]
    await checking.record(database, [str(loss.error()) for loss in missing])
    return Merged(len(seen.difference(missing)), missing)


async def write_off(address: str | Path) -> list[Loss]:
    """Gives up what is still lost, and returns it.

    A session that lacks its row or a page is deleted. One that lacks its newest tokens writes them again.
    """
    async with existing_store(address) as database:
        given_up = (await merge_from(database, None)).missing
        for loss in given_up:
            kind, name = loss
            await values.clear(database, None, loss, give_up=True)
            if kind == "live":
                await _reopen(database, name, 0, None, b"", 0.0)
            elif kind in ("sessions", "pages", "chunks"):
                await Sessions(database).delete(name)
            elif kind == orphans.KIND:
                await orphans.give_up(database, int(name))
            elif kind == "scopes":
                await lost_scopes.give_up(database, name)
            elif kind in LISTED:
                await dependants.remove(database, loss)
                await database.transact(unlisting(kind, "i.id = $1", (name,)), lock=kind)
        left = (await merge_from(database, None)).missing
        return [loss for loss in given_up if loss not in left]


async def owners(address: str | Path, losses: Iterable[Loss]) -> dict[Loss, str]:
    async with existing_store(address) as database:
        return {loss: user for loss in losses if (user := await dependants.owner(database, loss))}


def tables_of(losses: Iterable[Loss]) -> set[str]:
    kinds = {"inventory" if loss.kind in (orphans.KIND, "scope_entries") else loss.kind for loss in losses}
    kinds -= {*missed_writes.KINDS, "erasure"}
    return set(_TABLES) if "database" in kinds else kinds | {_BESIDE.get(kind, kind) for kind in kinds}


async def same_installation(database: Reader, copy: Reader) -> bool:
    return await _installation(database) == await _installation(copy)


async def _installation(database: Reader) -> bytes | None:
    rows = await database.read(
        f"""SELECT content FROM documents WHERE {same("name", "$1")}
            UNION ALL SELECT content FROM inventory WHERE kind = 'documents' AND {same("id", "$1")}""",
        INSTALLATION,
    )
    return rows[0][0] if rows else None


async def _is_outdated(database: Reader, copy: Reader, result: str) -> bool:
    """Whether the copy has this line as it was before its end, or in another attempt."""
    this = same("id", "$1")
    listed = f"SELECT choices_sum FROM inventory WHERE {this} AND kind = 'batch_results'"
    ours = await database.read(listed, result)
    theirs = await copy.read(f"SELECT sha256(content) FROM batch_results WHERE {this}", result)
    return any(last not in (None, copied) for (last,) in ours for (copied,) in theirs)


async def _mend(database: Database, copy: Reader | None, loss: Loss) -> None:
    kind, name = loss
    if kind in missed_writes.KINDS:
        await missed_writes.repeat(database, loss)
    elif kind == "migrations":
        await catalogue.note_version_again(database)
    elif kind == "inventory":
        await _list_again(database, *name.split(" ", 1))
    elif kind in LISTED:
        await _insert(database, copy, kind, name)
    elif kind in lost_chunks.KINDS:
        await lost_chunks.mend(database, copy, loss)
    elif kind == "scope_entries":
        await lost_scopes.list_again(database, name)
    elif kind == "scopes" and copy is not None:
        await lost_scopes.restore(database, copy, name)
    elif kind == orphans.KIND and copy is not None:
        await orphans.list_again(database, copy, int(name))
    elif kind == "search_words":
        sql = """INSERT INTO search_words (session, user_id) SELECT number, user_id FROM sessions
                 WHERE id = $1 ON CONFLICT DO NOTHING"""
        await database.transact(_HOLD._replace(arguments=(name,)), Statement(sql, (name,)))
    elif kind in ("pages", "live") and copy is not None:
        await _insert_pages(database, copy, name)
        columns = _TABLES["live"].select(["epoch", "sealed", "count", "tail", "dropped"])
        sql = f"SELECT {columns} FROM live WHERE {same('id', '$1')}"
        for epoch, sealed, count, tail, dropped in await copy.read(sql, name):
            await _reopen(database, name, epoch, (sealed, count), tail, dropped)


async def _list_again(database: Database, table: str, name: str) -> None:
    key, kept, _ = LISTED[table]
    values = f"'{table}', {_TABLES[table].select([key, *kept], 'NEW')}"
    sql = f"""INSERT INTO inventory ({", ".join(("kind", "id", *kept))})
              SELECT {values} FROM {checking.unlisted(table)} AND {same(key, "$1")}
              AND NOT {flawed(table, "NEW")} {{for_share}} ON CONFLICT DO NOTHING"""
    await database.transact(Statement(sql, (name,)), lock=table)


async def _insert(database: Database, copy: Reader | None, kind: str, name: str) -> None:
    """Users, documents and tombstones are whole in the inventory, and need no copy."""
    table, (key, kept, _) = _TABLES[kind], LISTED[kind]
    copied = [column for column in table.columns if column not in (key, *kept)]
    values = {
        key: "i.id",
        **{each: _TABLES["inventory"].select([each], "i") for each in kept},
        **{each: f"batch.{each}" for each in copied},
    }
    source, batch = "inventory AS i", None
    if copied:
        sql = f"SELECT {table.select(copied)} FROM {kind} WHERE {same(key, '$1')}"
        if not (rows := await copy.read(sql, name) if copy else ()):
            return
        source, batch = "{batch} CROSS JOIN inventory AS i", batch_of(table.declare(copied), rows[:1])
    where = f"i.kind = '{kind}' AND {same('i.id', '$1')} AND {absent(kind)}"
    if kind == "keys":
        where += " AND EXISTS (SELECT 1 FROM users WHERE id = i.user_id)"
    before, after = [], []
    if kind == "sessions":  # It goes in as ended, or a trigger would start it again from its first token.
        values |= {"finish_reason": "'failed'", "owner": "NULL"}
        before = [
            _HOLD._replace(
                sql=f"SELECT 1 FROM inventory AS i WHERE {where} {{for_share}}", arguments=(name,)
            ),
            Statement(f"DELETE FROM search_words WHERE session = (SELECT number FROM {_ENTRY})", (name,)),
        ]
        ending = f"UPDATE sessions SET finish_reason = (SELECT finish_reason FROM {_ENTRY}) WHERE id = $1"
        after = [Statement(ending, (name,))]
    insert = f"""INSERT INTO {kind} ({", ".join(values)}) SELECT {", ".join(values.values())}
                 FROM {source} WHERE {where} ON CONFLICT DO NOTHING RETURNING 1"""
    await database.transact(*before, Statement(insert, (name,), batch, guard=True), *after, lock=kind)


async def _insert_pages(database: Database, copy: Reader, session: str) -> None:
    """Those that fit a gap. The copy may number its sessions otherwise."""
    pages = await copy.read(
        f"""SELECT start, stop, data FROM sessions AS s CROSS JOIN pages
            WHERE {same("s.id", "$1")} AND {same("pages.session", "s.number")} AND NOT {unsound("pages")}""",
        session,
    )
    insert = """
        INSERT INTO pages (session, start, stop, data) SELECT s.number, batch.start, batch.stop, batch.data
        FROM {batch} CROSS JOIN sessions AS s LEFT JOIN live ON live.id = s.id
        WHERE s.id = $1 AND batch.stop <= coalesce(
            live.sealed, CASE WHEN s.finish_reason IS NULL THEN batch.stop ELSE s.count END)
        AND NOT EXISTS (SELECT 1 FROM pages AS held WHERE held.session = s.number
                        AND held.stop > batch.start AND held.start < batch.stop)"""
    await database.transact(
        _HOLD._replace(arguments=(session,)),
        Statement(insert, (session,), Batch("start INTEGER, stop INTEGER, data {blob}", pages)),
        lock="pages",
    )


async def _reopen(
    database: Database, session: str, epoch: int, span: tuple[int, int] | None, tail: bytes, dropped: float
) -> None:
    """Gives an open session its row in `live`, if this tail's `span` starts where its pages end.

    Tokens that came after the tail are written again, and are the same.
    """
    start, stop = map(str, span) if span else (_SEALED, _SEALED)
    insert = f"""INSERT INTO live (id, number, roster, user_id, tier, epoch, sealed, count, tail, dropped)
                 SELECT id, number, roster, user_id, tier, $2, {start}, {stop}, $3, $4 FROM sessions AS s
                 WHERE id = $1 AND finish_reason IS NULL AND {start} = {_SEALED}
                 ON CONFLICT DO NOTHING RETURNING 1"""
    retired = """UPDATE live SET finish_reason = 'roster_retired'
                 WHERE id = $1 AND roster IN (SELECT id FROM rosters WHERE retired_at IS NOT NULL)"""
    await database.transact(
        _HOLD._replace(arguments=(session,)),
        Statement(insert, (session, epoch + _LATER_EPOCH, tail, dropped), guard=True),
        Statement(retired, (session,)),
        lock="rosters",
    )
