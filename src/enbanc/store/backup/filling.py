"""The empty store that a restore or move fills. It has one owner, and no node opens it before it is whole."""

import asyncio
import contextlib
import os
import secrets
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

import msgspec

from enbanc.store.address import shown
from enbanc.store.backup import copying, fence
from enbanc.store.backup.stamps import (
    CLOSED,
    FILLING,
    HIGHEST_LISTED,
    HIGHEST_NUMBER,
    LINEAGE,
    WHOLE,
    Fork,
    document,
    table_names,
    why_closed,
)
from enbanc.store.database import Batch, Database, Migration, Row, Statement, Step, Value, closing
from enbanc.store.errors import StoreError
from enbanc.store.layout import layout
from enbanc.store.opening import connect
from enbanc.store.schema import migrate

_SILENCE_S = 5.0
"""A node that has not beaten for so long has gone."""
_UNFINISHED = f"SELECT 1 FROM documents WHERE name = '{CLOSED}' AND substr(content, 1, {len(FILLING)}) = $1"
_VACANT = f"""{_UNFINISHED} UNION ALL SELECT 1
    WHERE NOT EXISTS (SELECT 1 FROM documents WHERE name = '{CLOSED}')
    AND NOT EXISTS (SELECT 1 FROM sessions) AND NOT EXISTS (SELECT 1 FROM users)"""
_PUT = "INSERT INTO documents (name, content) VALUES ($1, $2) ON CONFLICT (name) DO UPDATE SET content = $2"


class Filling:
    """A `Database` that takes writes only until a later run of the command has taken the store over."""

    def __init__(self, database: Database, address: str) -> None:
        self.database, self._address = database, shown(address)
        self._mark = self._lineage = b""

    async def claim(self, migrations: Sequence[Migration], move: bytes | None = None) -> None:
        """Changes nothing unless the store is empty, or an earlier run has not finished with it."""
        self._mark = b"%s (run %s%s" % (FILLING, secrets.token_hex(8).encode(), fence.ending(move))
        vacant = Statement(_VACANT, (FILLING,), guard=True)
        await self.require_vacant()
        await self._require_unserved()
        await migrate(self.database, migrations)
        mark = Statement(_PUT, (CLOSED, self._mark))
        if not await self.database.transact(vacant, mark, lock=fence.FILLING_LOCK):
            raise self._occupied()
        await copying.clear(self, layout(migrations))

    async def require_vacant(self) -> None:
        tables = await table_names(self.database) - {"migrations"}
        if tables and not ("documents" in tables and await self.read(_VACANT, FILLING)):
            raise self._occupied()

    async def _require_unserved(self) -> None:
        """A node reads the mark only as it opens the store, so one that has it open would serve it."""
        tables = sorted(await table_names(self.database) & {"gateways", "coordinators"})
        sql = " UNION ALL ".join(f"SELECT name, beats FROM {table}" for table in tables)
        if sql and (before := {*map(tuple, await self.read(sql))}):
            await asyncio.sleep(_SILENCE_S)
            if {*map(tuple, await self.read(sql))} - before:
                raise StoreError(
                    f"a gateway or coordinator is running on {self._address}; stop it. Nothing was changed"
                )

    def _occupied(self) -> StoreError:
        return StoreError(f"{self._address} is not empty; nothing was changed")

    async def awaits(self, move: bytes) -> bool:
        """Whether this very move has left it unfinished. One from before 0.3.0 has an empty id."""
        mark = await why_closed(self) or b""
        return mark.endswith(fence.ending(move)) or (not move and mark == FILLING)

    async def complete(self, lineage: list[Fork], origin: Path | None = None) -> None:
        """The last write before `open`. A move names its `origin`, whose hand-over then decides."""
        [(highest,)] = await self.read(HIGHEST_NUMBER)
        [(listed,)] = await self.read(HIGHEST_LISTED)  # A lost session keeps its number.
        self._lineage = msgspec.json.encode(lineage)
        await self.transact(
            Statement("{number_sessions_after}", (max(highest, listed, 1),)),
            Statement(_PUT, (LINEAGE, self._lineage)),
            *([Statement(_PUT, (WHOLE, self._mark + b"\0" + os.fsencode(origin)))] if origin else []),
        )

    async def open(self) -> None:
        """It may find its work done, by a repeat of the same write or by a node."""
        await fence.open_filled(self.database, self._mark)
        if await why_closed(self) or await document(self, LINEAGE) != self._lineage:
            raise self._taken_over()

    def _taken_over(self) -> StoreError:
        return StoreError(f"a later restore or move has taken {self._address} over, so this one has stopped")

    async def read(self, sql: str, *arguments: Value, batch: Batch | None = None) -> Sequence[Row]:
        return await self.database.read(sql, *arguments, batch=batch)

    async def peek(self, sql: str, *arguments: Value, batch: Batch | None = None) -> Sequence[Row]:
        return await self.database.peek(sql, *arguments, batch=batch)

    async def read_urgently(self, sql: str, *arguments: Value) -> Sequence[Row]:
        return await self.database.read_urgently(sql, *arguments)

    async def write(
        self,
        sql: str,
        *arguments: Value,
        batch: Batch | None = None,
        repeatable: bool = True,
        urgent: bool = False,
    ) -> Sequence[Row]:
        return (await self.transact(Statement(sql, arguments, batch), repeatable=repeatable))[0]

    async def transact(
        self, *statements: Statement, lock: str | None = None, repeatable: bool = True
    ) -> list[Sequence[Row]]:
        ours = Statement(
            "SELECT 1 FROM documents WHERE name = $1 AND content = $2", (CLOSED, self._mark), guard=True
        )
        if results := await self.database.transact(
            ours, *statements, lock=fence.FILLING_LOCK, repeatable=repeatable
        ):
            return results[1:]
        raise self._taken_over()

    async def define(self, statements: Sequence[Step], *, patience_s: float | None = None) -> None:
        await self.database.define(statements, patience_s=patience_s)

    async def reindex(self, table: str) -> None:
        await self.database.reindex(table)

    async def close(self) -> None:
        await self.database.close()


@contextlib.asynccontextmanager
async def filling(address: str) -> AsyncIterator[Filling]:
    async with closing(connect(address)) as database:
        yield Filling(database, address)
