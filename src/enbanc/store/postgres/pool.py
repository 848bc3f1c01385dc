"""Connections to whichever node is primary."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from enbanc.store.postgres.servers import Connection, Nodes, Primary, Unfit

_SLOW_S = 0.4


class Pool:
    """A statement that waits for long may be on a deposed primary, so it starts a search for a newer one."""

    def __init__(self, servers: Nodes) -> None:
        self._servers = servers
        self.primary: Primary | None = None
        self._unfit: Unfit | None = None
        self._found = asyncio.Event()
        self._search: asyncio.Task[None] | None = None
        self._idle: list[Connection] = []
        self._lent: set[Connection] = set()
        self._dialling: set[asyncio.Task[Connection]] = set()
        self._overdue: set[object] = set()

    async def search(self) -> None:
        """Returns when `primary` may have changed."""
        self._start_search()
        await self._found.wait()
        if self._unfit:
            raise self._unfit

    @contextlib.asynccontextmanager
    async def borrow(self) -> AsyncIterator[Connection]:
        """If the borrower or the connection fails, every connection is dropped.

        A dial that fails spares those that work, or an overloaded server would have to accept them all again.
        """
        primary, loan, connection = self.primary, object(), None
        if primary is None:
            raise ConnectionError("the primary is changing")
        alarm = asyncio.get_running_loop().call_later(_SLOW_S, self._suspect, loan)
        try:
            connection = self._idle.pop() if self._idle else await self._dial(primary)
            self._lent.add(connection)
            yield connection
        except Exception:
            if self.primary is primary and (connection or not (self._idle or self._lent)):
                self._adopt(None)
            raise
        else:
            if connection in self._lent:
                self._lent.remove(connection)
                self._idle.append(connection)
        finally:
            alarm.cancel()
            self._overdue.discard(loan)
            if self.primary and not self._overdue:
                self._stop_search()

    def close(self) -> None:
        self._adopt(None)

    async def _dial(self, primary: Primary) -> Connection:
        dialling = asyncio.create_task(self._servers.dial(primary.node))
        self._dialling.add(dialling)
        await asyncio.wait([dialling])
        self._dialling.discard(dialling)
        if not dialling.cancelled():
            connection = dialling.result()
            if self.primary is primary:
                return connection
            connection.terminate()
        raise ConnectionError("the primary has changed")

    def _suspect(self, loan: object) -> None:
        self._overdue.add(loan)
        self._start_search()

    def _start_search(self) -> None:
        async def search() -> None:
            self._unfit = None
            try:
                primary = await self._servers.find_primary(self.primary.timeline if self.primary else 0)
            except Unfit as error:
                primary, self._unfit = None, error
            self._search = None
            self._adopt(primary)

        self._search = self._search or asyncio.create_task(search())

    def _stop_search(self) -> None:
        if self._search:
            self._search.cancel()
            self._search = None

    def _adopt(self, primary: Primary | None) -> None:
        self._stop_search()
        for dialling in self._dialling:
            dialling.cancel()
        # Dropped, never cancelled: see `PostgresDatabase`.
        for connection in (*self._idle, *self._lent):
            connection.terminate()
        self._idle, self._lent, self._overdue = [], set(), set()
        self.primary = primary
        self._found.set()
        self._found.clear()
