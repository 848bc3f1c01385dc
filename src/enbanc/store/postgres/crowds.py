"""Statements that share one connection, and so one wait for a standby."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence

from enbanc.store.database import Row

_MOST = 64
Query = tuple[str, Sequence[object]]
Outcome = Sequence[Row] | Exception
Run = Callable[[Callable[[], list[Query]]], Awaitable[list[Outcome]]]
"""Waits for a connection, and only then asks for the queries to run on it."""


class Crowds:
    """Callers gather while they wait for a connection. None joins once the first query may have run."""

    def __init__(self, run: Run) -> None:
        self._run = run
        self._open: tuple[list[Query], asyncio.Task[list[Outcome]]] | None = None

    async def join(self, query: Query) -> Outcome:
        if self._open is None or len(self._open[0]) >= _MOST:
            self._open = self._gather()
        queries, task = self._open
        place = len(queries)
        queries.append(query)
        return (await asyncio.shield(task))[place]

    def _gather(self) -> tuple[list[Query], asyncio.Task[list[Outcome]]]:
        queries: list[Query] = []

        def close() -> list[Query]:
            if self._open and self._open[0] is queries:
                self._open = None
            return queries

        async def run() -> list[Outcome]:
            try:
                return await self._run(close)
            finally:
                close()

        task = asyncio.create_task(run())
        task.add_done_callback(lambda _: task.cancelled() or task.exception())  # every caller may have left
        return queries, task
