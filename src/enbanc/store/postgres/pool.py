"""Connections to whichever node is primary."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator

import asyncpg

from enbanc.store.postgres.servers import Connection, Nodes, Primary, Unfit, glance

_SLOW_S = 0.4
_NEEDED = 2
"""A pool can work with so many connections. A snapshot holds one while it uses another."""
_GROWS_TO, _YIELDS_AT = 0.75, 0.9
"""The shares of a server's connections beyond which no pool takes more than it needs, and a gateway none."""
_CROWDED_S = 1.0
_GLANCE_S = 10.0
_TAKEN = """SELECT greatest(
        (SELECT sum(numbackends) FROM pg_stat_database)::float / (current_setting('max_connections')::int
            - current_setting('superuser_reserved_connections')::int
            - coalesce(current_setting('reserved_connections', true)::int, 0)),
        (SELECT pg_stat_get_db_numbackends(oid)::float / datconnlimit FROM pg_database
         WHERE datname = current_database() AND datconnlimit > 0),
        (SELECT (SELECT count(*) FROM pg_stat_activity WHERE usename = rolname)::float / rolconnlimit
         FROM pg_roles WHERE rolname = session_user AND rolconnlimit > 0))"""
"""The share that is taken, of the server's, the database's or the role's limit."""


class _Crowded(ConnectionError):
    pass


class Pool:
    """A statement that waits for long may be on a deposed primary, so it starts a search for a newer one.

    All pools leave room on the server, since a coordinator that cannot connect is taken for dead.
    """

    def __init__(self, servers: Nodes, *, yielding: bool = False) -> None:
        self._servers = servers
        self._first_share = _YIELDS_AT if yielding else None
        self._crowded_until = 0.0
        self._returned = asyncio.Event()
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
            connection = await self._take(primary)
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
                self._wake()
        finally:
            alarm.cancel()
            self._overdue.discard(loan)
            if self.primary and not self._overdue:
                self._stop_search()

    def close(self) -> None:
        self._adopt(None)

    async def _take(self, primary: Primary) -> Connection:
        """While the server is crowded, borrowers share what we have, and one dials now and then."""
        while self.primary is primary:
            if self._idle:
                return self._idle.pop()
            held, now = len(self._lent) + len(self._dialling), time.monotonic()
            if held and now < self._crowded_until:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(self._crowded_until - now):
                        await self._returned.wait()
                continue
            if self._crowded_until:
                self._crowded_until = now + _CROWDED_S
            try:
                connection = await self._dial(primary, self._first_share if held < _NEEDED else _GROWS_TO)
            except (_Crowded, asyncpg.TooManyConnectionsError):
                self._crowded_until = time.monotonic() + _CROWDED_S
                if not (self._idle or self._lent or self._dialling):
                    raise
            else:
                if held >= _NEEDED:
                    self._crowded_until = 0.0
                return connection
        raise ConnectionError("the primary has changed")

    def _wake(self) -> None:
        self._returned.set()
        self._returned.clear()

    async def _dial_within(self, node: str, share: float | None) -> Connection:
        connection = await self._servers.dial(node)
        try:
            if share and (await glance(connection, _TAKEN, _GLANCE_S))[0] > share:
                raise _Crowded("the database has few connections left, and those are kept for coordinators")
        except BaseException:
            connection.terminate()
            raise
        return connection

    async def _dial(self, primary: Primary, share: float | None) -> Connection:
        dialling = asyncio.create_task(self._dial_within(primary.node, share))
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
        self._wake()
