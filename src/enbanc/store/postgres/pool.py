"""Connections to whichever node is primary."""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncIterator

import asyncpg

from enbanc.store.postgres.room import Room
from enbanc.store.postgres.servers import CROWDED_S, LOST, Connection, Crowded, Nodes, Primary, Unfit, glance

_SLOW_S = 0.4
_ANSWER_S = 3.0
_NEEDED = 2
"""A pool can work with so many connections. A snapshot holds one while it uses another."""
_GROWS_TO, _YIELDS_AT = 0.75, 0.9
"""The shares of all connections beyond which no pool keeps more than it needs, and a gateway takes none."""


class Pool:
    """A statement that waits for long may be on a deposed primary, so it starts a search for a newer one.

    All pools leave room on the server, since a coordinator that cannot connect is taken for dead.
    """

    def __init__(self, servers: Nodes, *, yielding: bool = False) -> None:
        self._servers = servers
        self._first_share = _YIELDS_AT if yielding else None
        self._room = Room()
        self._giving_back: asyncio.Task[None] | None = None
        self._following: asyncio.Task[None] | None = None
        self._followed_at = time.monotonic()
        self._crowded_until = 0.0
        self._returned = asyncio.Event()
        self.primary: Primary | None = None
        self._unfit: Unfit | None = None
        self._found = asyncio.Event()
        self._search: asyncio.Task[None] | None = None
        self._idle: dict[Connection, float] = {}
        """When each was returned."""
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
        await self._turn(primary)  # This wait is no sign of a slow server, and a search would dial.
        alarm = asyncio.get_running_loop().call_later(_SLOW_S, self._suspect, loan)
        try:
            connection = await self._take(primary)
            self._lent.add(connection)
            if (self._has_spare() or self._is_sharing()) and not self._giving_back:
                self._giving_back = asyncio.create_task(self._give_back())
            yield connection
        except Exception as error:
            # The driver raises this if a connection is dropped between two steps of one call.
            dropped = isinstance(error, AttributeError) and connection and connection.is_closed()
            if self.primary is primary and (connection or not (self._idle or self._lent)):
                self._adopt(None)
            if dropped:
                raise ConnectionError("the connection was dropped") from error
            raise
        else:
            if connection in self._lent:
                self._lent.remove(connection)
                self._idle[connection] = now = time.monotonic()
                self._wake()
                if now - self._followed_at > self._servers.follow_s and not self._following:
                    self._following = asyncio.create_task(self._follow())
        finally:
            alarm.cancel()
            self._overdue.discard(loan)
            if self.primary and not self._overdue:
                self._stop_search()

    def close(self) -> None:
        self._adopt(None)
        for task in self._giving_back, self._following:
            if task:
                task.cancel()

    async def _follow(self) -> None:
        """A pool that never has to search must still hear of new servers, before the old ones are gone."""
        try:
            with contextlib.suppress(*LOST, Unfit):
                async with self.borrow() as connection:
                    try:
                        await self._servers.follow(connection, primary=True)
                    except LOST:  # That must cost no statement that is under way.
                        self._lent.discard(connection)
                        connection.terminate()
        finally:
            self._following, self._followed_at = None, time.monotonic()

    def _has_spare(self) -> bool:
        return len(self._idle) + len(self._lent) > _NEEDED

    def _is_sharing(self) -> bool:
        return bool(self._idle or self._lent) and time.monotonic() < self._crowded_until

    async def _give_back(self) -> None:
        """Busy or idle, a pool that grew while there was room shrinks once there is none.

        It also puts off the next dial meanwhile, since a dial takes a coordinator's place while it asks.
        """
        try:
            while self._has_spare() or self._is_sharing():
                await asyncio.sleep(CROWDED_S)
                with contextlib.suppress(*LOST, Unfit):
                    while (self._idle or self._lent) and await self._drop_one_if_crowded():
                        pass
        finally:
            self._giving_back = None

    async def _drop_one_if_crowded(self) -> bool:
        """If the question fails, that costs only its own connection, and no statement that is under way."""
        async with self.borrow() as connection:
            with contextlib.suppress(*LOST):
                needs_more = len(self._idle) + len(self._lent) < _NEEDED
                share = (self._first_share or math.inf) if needs_more else _GROWS_TO
                if await self._room.taken(connection, more=1) <= share:
                    return False
                self._crowded_until = time.monotonic() + 2 * CROWDED_S
                if await self._room.taken(connection) <= _GROWS_TO or not self._has_spare():
                    return False
            self._lent.discard(connection)
            connection.terminate()
            return True

    async def _turn(self, primary: Primary) -> bool:
        """While the server is crowded, borrowers share what we have, and one dials now and then.

        False if the primary has changed.
        """
        while self.primary is primary and not self._idle and (self._lent or self._dialling):
            if (left := self._crowded_until - time.monotonic()) <= 0:
                break
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(left):
                    await self._returned.wait()
        return self.primary is primary

    async def _take(self, primary: Primary) -> Connection:
        while await self._turn(primary):
            if self._idle:
                connection, returned = self._idle.popitem()
                if time.monotonic() - returned < self._servers.reuse_s or await self._works(connection):
                    return connection
                continue
            held, now = len(self._lent) + len(self._dialling), time.monotonic()
            if self._crowded_until:
                self._crowded_until = now + CROWDED_S
            try:
                connection = await self._dial(primary, self._first_share if held < _NEEDED else _GROWS_TO)
            except (Crowded, asyncpg.TooManyConnectionsError):
                self._crowded_until = time.monotonic() + CROWDED_S
                if not (self._idle or self._lent or self._dialling):
                    raise
            else:
                if held >= _NEEDED:
                    self._crowded_until = 0.0
                return connection
        raise ConnectionError("the primary has changed")

    async def _works(self, connection: Connection) -> bool:
        """For one that has long lain unused. If it does not, all such connections are dropped."""
        works = False
        self._lent.add(connection)
        try:
            with contextlib.suppress(*LOST):
                await glance(connection, "SELECT 1", _ANSWER_S)
                works = connection in self._lent
        finally:
            if not works:
                self._lent.discard(connection)
                connection.terminate()
                for each, returned in list(self._idle.items()):
                    if time.monotonic() - returned >= self._servers.reuse_s:
                        del self._idle[each]
                        each.terminate()
                self._wake()
        return works

    def _wake(self) -> None:
        self._returned.set()
        self._returned.clear()

    async def _dial_within(self, node: str, share: float | None) -> Connection:
        try:
            connection = await self._servers.dial(node)
        except asyncpg.TooManyConnectionsError as error:
            if share:  # Only a coordinator may hurry to try again.
                raise Crowded(str(error)) from None
            raise
        try:
            if share and await self._room.taken(connection) > share:
                raise Crowded("the database has few connections left, and those are kept for coordinators")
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
                primary = await self._servers.find_primary(
                    self.primary.timeline if self.primary else 0,
                    lambda node: self._dial_within(node, self._first_share),
                )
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
        self._idle, self._lent, self._overdue = {}, set(), set()
        self.primary = primary
        self._found.set()
        self._found.clear()
        self._wake()
