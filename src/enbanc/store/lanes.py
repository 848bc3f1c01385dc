"""Other ways to read one database: for reads that go through many sessions, and for polls."""

import asyncio
import time
from collections.abc import Callable, Sequence
from contextvars import ContextVar

from enbanc.store.database import Batch, Database, Row, Statement, Step, Value

_AT_ONCE = 2
_LONGEST_S = 0.05
"""A statement that took longer was waiting for a slow store, which is not its caller's doing."""
_PROVEN_S = 10.0
payer: ContextVar[Callable[[float], None] | None] = ContextVar("payer", default=None)
"""Told the seconds that each of this context's reads kept the lane busy, even if it was abandoned."""


class _Lane:
    """A `Database` that passes everything on."""

    def __init__(self, usual: Database) -> None:
        self._usual = usual

    async def peek(self, sql: str, *arguments: Value, batch: Batch | None = None) -> Sequence[Row]:
        return await self._usual.peek(sql, *arguments, batch=batch)

    async def read_urgently(self, sql: str, *arguments: Value) -> Sequence[Row]:
        return await self._usual.read_urgently(sql, *arguments)

    async def write(
        self,
        sql: str,
        *arguments: Value,
        batch: Batch | None = None,
        repeatable: bool = True,
        urgent: bool = False,
    ) -> Sequence[Row]:
        return await self._usual.write(sql, *arguments, batch=batch, repeatable=repeatable, urgent=urgent)

    async def transact(
        self, *statements: Statement, lock: str | None = None, repeatable: bool = True
    ) -> list[Sequence[Row]] | None:
        return await self._usual.transact(*statements, lock=lock, repeatable=repeatable)

    async def define(self, statements: Sequence[Step], *, patience_s: float | None = None) -> None:
        await self._usual.define(statements, patience_s=patience_s)

    async def reindex(self, table: str) -> None:
        await self._usual.reindex(table)

    async def close(self) -> None:
        pass


class PollLane(_Lane):
    """For asking over and over whether something has changed.

    On PostgreSQL a read ends in a replicated write. Here an answer that is the same as the last needs none,
    since that one was durable. A deposed primary can so hide a change for a few seconds, which is no more
    than it does by not answering. So nothing may take an answer from here as proof of being up to date.
    """

    def __init__(self, usual: Database) -> None:
        super().__init__(usual)
        self._durable: dict[object, tuple[float, Sequence[Row]]] = {}
        """Each question's last durable answer, and until when it may stand in for another."""

    async def read(self, sql: str, *arguments: Value, batch: Batch | None = None) -> Sequence[Row]:
        now, question = time.monotonic(), (sql, arguments, batch and tuple(map(tuple, batch.rows)))
        self._durable = {asked: known for asked, known in self._durable.items() if now < known[0]}
        if (known := self._durable.get(question)) and known[1] == await self.peek(
            sql, *arguments, batch=batch
        ):
            return known[1]
        rows = await self._usual.read(sql, *arguments, batch=batch)
        self._durable[question] = now + _PROVEN_S, rows
        return rows


class HistoryLane(_Lane):
    """A `Database` whose reads wait here, in order, and then run on connections that nothing else uses.

    A caller who is cancelled while waiting costs nothing. A running statement is left to finish and keeps
    its place until then, so each must be short. Writes go the usual way.
    """

    def __init__(self, usual: Database, own: Database) -> None:
        super().__init__(usual)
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

    async def close(self) -> None:
        await self._own.close()
