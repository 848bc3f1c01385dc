"""A lane of its own for reads that go through many sessions, so that nothing else waits behind them."""

import asyncio
import time
from collections.abc import Callable, Sequence
from contextvars import ContextVar

from enbanc.store.database import Batch, Database, Row, Statement, Step, Value

_AT_ONCE = 2
_LONGEST_S = 0.05
"""A statement that took longer was waiting for a slow store, which is not its caller's doing."""
payer: ContextVar[Callable[[float], None] | None] = ContextVar("payer", default=None)
"""Told the seconds that each of this context's reads kept the lane busy, even if it was abandoned."""


class HistoryLane:
    """A `Database` whose reads wait here, in order, and then run on connections that nothing else uses.

    A caller who is cancelled while waiting costs nothing. A running statement is left to finish and keeps
    its place until then, so each must be short. Writes go the usual way.
    """

    def __init__(self, usual: Database, own: Database) -> None:
        self._usual = usual
        self._own = own
        self._places = asyncio.Semaphore(_AT_ONCE)

    async def read(self, sql: str, *arguments: Value, batch: Batch | None = None) -> Sequence[Row]:
        await self._places.acquire()
        began = time.monotonic()

        def leave(done: asyncio.Task[Sequence[Row]]) -> None:
            self._places.release()
            if not done.cancelled() and done.exception() is None and (pay := payer.get()):
                pay(min(time.monotonic() - began, _LONGEST_S))

        reading = asyncio.create_task(self._own.read(sql, *arguments, batch=batch))
        reading.add_done_callback(leave)
        return await asyncio.shield(reading)

    async def peek(self, sql: str, *arguments: Value, batch: Batch | None = None) -> Sequence[Row]:
        return await self.read(sql, *arguments, batch=batch)

    async def read_urgently(self, sql: str, *arguments: Value) -> Sequence[Row]:
        return await self._usual.read_urgently(sql, *arguments)

    async def write(
        self, sql: str, *arguments: Value, batch: Batch | None = None, repeatable: bool = True
    ) -> Sequence[Row]:
        return await self._usual.write(sql, *arguments, batch=batch, repeatable=repeatable)

    async def transact(
        self, *statements: Statement, lock: str | None = None, repeatable: bool = True
    ) -> list[Sequence[Row]] | None:
        return await self._usual.transact(*statements, lock=lock, repeatable=repeatable)

    async def define(self, statements: Sequence[Step], *, patience_s: float | None = None) -> None:
        await self._usual.define(statements, patience_s=patience_s)

    async def reindex(self, table: str) -> None:
        await self._usual.reindex(table)

    async def close(self) -> None:
        await self._own.close()
