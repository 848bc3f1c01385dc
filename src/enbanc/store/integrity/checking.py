"""The check of a whole store for lost rows. Its statements are short, so it runs while the store serves."""

import asyncio
import time
from collections.abc import AsyncIterator, Sequence

from enbanc.store.backup.stamps import DAMAGE
from enbanc.store.database import Batch, Database, Reader, Row, Value
from enbanc.store.errors import Damaged
from enbanc.store.integrity import catalogue, lost_chunks, lost_scopes, missed_writes, orphans, values
from enbanc.store.integrity.inventory import Loss, absent, lost_entries, ranges, same
from enbanc.store.migrations.inventory import LISTED
from enbanc.store.tables.registry import Registry

_MOST_RECORDED = 100
_SESSIONS = f"""
    SELECT kind, id FROM (
        SELECT i.id, CASE
            WHEN i.finish_reason IS NULL AND live.id IS NULL THEN 'live'
            WHEN coalesce(live.sealed, i.count) <> (
                SELECT coalesce(sum(stop - start), 0) FROM pages
                WHERE {same("session", "i.number")}) THEN 'pages'
            WHEN {absent("search_words")} THEN 'search_words' END AS kind
        FROM sessions AS i LEFT JOIN live ON {same("live.id", "i.id")} WHERE i.id > $1 AND i.id <= $2) AS part
    WHERE kind IS NOT NULL"""


class _Peeking:
    """A check has over a hundred statements, and a read of what is durable waits for two disks."""

    def __init__(self, database: Database) -> None:
        self._database = database

    async def read(self, sql: str, *arguments: Value, batch: Batch | None = None) -> Sequence[Row]:
        return await self._database.peek(sql, *arguments, batch=batch)


async def losses(database: Database, *, rest: float = 0) -> list[Loss]:
    """All that is lost. Between statements it rests `rest` times as long as it worked."""
    found: list[Loss] = []
    began = time.monotonic()
    peeking = _Peeking(database)
    for part in *(check(peeking) for check in _CHECKS), catalogue.losses(database):
        try:
            async for some in part:
                found += some
                await asyncio.sleep(rest * min(time.monotonic() - began, 1))
                began = time.monotonic()
        except Damaged as error:
            found.append(Loss("database", str(error).rpartition(": ")[2]))
    await database.read("SELECT 1")  # It fails unless the primary can still commit.
    return list(dict.fromkeys(found))


def unlisted(table: str) -> str:
    """SQL for the rows `NEW` of a table that lack their entry."""
    key, _, where = LISTED[table]
    entry = f"SELECT 1 FROM inventory AS i WHERE {same('i.id', f'NEW.{key}')} AND i.kind = '{table}'"
    return f"{table} AS NEW WHERE {where} AND ({entry} LIMIT 1) IS NULL"


async def _lost_rows(database: Reader) -> AsyncIterator[list[Loss]]:
    async for rows in lost_entries(database, "kind, id"):
        yield [Loss(*row) for row in rows]
    async for ends in ranges(database, "sessions", "id"):
        yield [Loss(*row) for row in await database.read(_SESSIONS, *ends)]


async def _unlisted_rows(database: Reader) -> AsyncIterator[list[Loss]]:
    for table, (key, _, _) in LISTED.items():
        sql = f"SELECT {key} FROM {unlisted(table)} AND {key} > $1 AND {key} <= $2"
        async for ends in ranges(database, table, key):
            yield [Loss("inventory", f"{table} {name}") for (name,) in await database.read(sql, *ends)]


_CHECKS = (
    missed_writes.losses,
    _lost_rows,
    lost_scopes.losses,
    lost_chunks.losses,
    _unlisted_rows,
    values.unreadable,
    orphans.losses,
)


async def recorded(database: Database) -> list[str]:
    return (await Registry(database).get(DAMAGE) or b"").decode().splitlines()


async def record(database: Database, findings: Sequence[str]) -> None:
    """For the status of every gateway, and for the replicated store, which then repairs itself."""
    if await recorded(database) != (lines := list(findings[:_MOST_RECORDED])):
        await Registry(database).put(DAMAGE, "\n".join(lines).encode())


async def revise(database: Database, earlier: Sequence[str], findings: Sequence[str]) -> None:
    """Records a check that began when `earlier` was recorded, unless a repair has had its say since."""
    held = await Registry(database).get(DAMAGE)
    if (held or b"").decode().splitlines() == list(earlier) != (lines := list(findings[:_MOST_RECORDED])):
        await Registry(database).replace(DAMAGE, held, "\n".join(lines).encode())
