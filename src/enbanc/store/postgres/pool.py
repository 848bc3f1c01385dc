"""Connections to whichever node is primary."""

import asyncio
import contextlib
import enum
import math
import time
from collections.abc import AsyncIterator, Iterator

import asyncpg

from enbanc.store.postgres.room import Room
from enbanc.store.postgres.servers import CROWDED_S, LOST, Connection, Crowded, Nodes, Primary, Unfit, glance

_SLOW_S = 0.4
_ANSWER_S = 3.0
_NEEDED = 2
"""A pool can work with so many connections. A snapshot holds one while it uses another."""
_SPARE_S = 30.0
"""Any other that has not been used for so long is closed."""
_GROWS_TO, _SHRINKS_AT, _YIELDS_AT = 0.75, 0.8, 0.9
"""The shares of all connections beyond which no pool takes more than it needs, none keeps more, and a gateway
takes none. The gap between the first two keeps pools from closing connections only to make them again."""
_STARTED = "SELECT extract(epoch FROM pg_postmaster_start_time())::text"


class Rank(enum.IntEnum):
    """Who gets the next free connection. Equals get them in the order in which they asked."""

    FIRST = 0
    URGENT = 1
    USUAL = 2


class Pool:
    """A statement that waits for long may be on a deposed primary, so it starts a search for a newer one.

    All pools leave room on the server, since a coordinator that cannot connect is taken for dead.
    All of a pool's connections lead to one server, so what one of them proves holds for the others.
    """

    def __init__(self, servers: Nodes, *, yielding: bool = False, sharing_s: float = 0) -> None:
        """A borrower waits `sharing_s` for a connection that is in use, before the pool grows."""
        self.newest = 0
        """The number of the latest connection."""
        self.numbers: dict[Connection, int] = {}
        self._servers = servers
        self._first_share = _YIELDS_AT if yielding else None
        self._sharing_s = sharing_s
        self._room = Room()
        self._giving_back: asyncio.Task[None] | None = None
        self._following: asyncio.Task[None] | None = None
        self._followed_at = time.monotonic()
        self._crowded_until = 0.0
        self.primary: Primary | None = None
        self._started_at = ""
        """When the server started, which tells it from any other at its address."""
        self._unfit: Unfit | None = None
        self._found = asyncio.Event()
        self._search: asyncio.Task[None] | None = None
        self._idle: dict[Connection, float] = {}
        """When each was returned, the latest last."""
        self._lent: set[Connection] = set()
        self._waiting: dict[asyncio.Future[Connection | Exception], Rank] = {}
        self._dialling: set[asyncio.Task[None]] = set()
        self._overdue: set[object] = set()

    async def search(self) -> None:
        """Returns when `primary` may have changed."""
        self._start_search()
        await self._found.wait()
        if self._unfit:
            raise self._unfit

    @contextlib.asynccontextmanager
    async def borrow(self, rank: Rank = Rank.USUAL) -> AsyncIterator[Connection]:
        """If the borrower or the connection fails, every connection is dropped."""
        if (primary := self.primary) is None:
            raise ConnectionError("the primary is changing")
        connection = await self._take(primary, rank)  # A wait for a turn is no sign of a slow server.
        if (self._has_spare() or self._is_sharing()) and not self._giving_back:
            self._giving_back = asyncio.create_task(self._give_back())
        try:
            with self._watched():
                yield connection
        except Exception as error:
            # The driver raises this if a connection is dropped between two steps of one call.
            dropped = isinstance(error, AttributeError) and connection.is_closed()
            if self.primary is primary:
                self._adopt(None)
            if dropped:
                raise ConnectionError("the connection was dropped") from error
            raise
        self._pass_on(connection)
        if time.monotonic() - self._followed_at > self._servers.follow_s and not self._following:
            self._following = asyncio.create_task(self._follow())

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
                        self._drop(connection)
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
                for connection, returned in list(self._idle.items()):
                    if time.monotonic() - returned > _SPARE_S and self._has_spare():
                        self._drop(connection)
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
                if not self._has_spare() or await self._room.taken(connection) <= _SHRINKS_AT:
                    return False
            self._drop(connection)
            return True

    async def _take(self, primary: Primary, rank: Rank) -> Connection:
        while self.primary is primary and self._idle:
            connection, returned = self._idle.popitem()
            self._lent.add(connection)
            if time.monotonic() - returned < self._servers.reuse_s or await self._works(connection):
                return connection
        if self.primary is not primary:
            raise ConnectionError("the primary has changed")
        turn: asyncio.Future[Connection | Exception] = asyncio.get_running_loop().create_future()
        self._waiting[turn], patient_until = rank, time.monotonic() + self._sharing_s
        try:
            while not turn.done():
                await asyncio.wait([turn], timeout=self._grow(primary, patient_until))
        except asyncio.CancelledError:
            if self._waiting.pop(turn, None) is None:
                self._pass_on(turn.result())
            raise
        if isinstance(given := turn.result(), Exception):
            raise given
        if given not in self._lent:
            raise ConnectionError("the primary has changed")
        return given

    def _grow(self, primary: Primary, patient_until: float) -> float:
        """Dials for a borrower if it is time to. Returns how soon to look again.

        While the server is crowded, borrowers share what we have, and one dials now and then.
        """
        held, now = len(self._lent) + len(self._dialling), time.monotonic()
        until = self._crowded_until if held < _NEEDED else max(self._crowded_until, patient_until)
        if held and now < until:
            return min(until - now, CROWDED_S)
        if len(self._dialling) < len(self._waiting):
            if self._crowded_until:
                self._crowded_until = now + CROWDED_S
            self._dialling.add(asyncio.create_task(self._dial(primary, is_needed=held < _NEEDED)))
        return _SLOW_S

    def _pass_on(self, connection: Connection) -> None:
        if connection not in self._lent:
            return
        if self._waiting:
            del self._waiting[turn := min(self._waiting, key=self._waiting.__getitem__)]
            turn.set_result(connection)
        else:
            self._lent.remove(connection)
            self._idle[connection] = time.monotonic()

    def _drop(self, connection: Connection) -> None:
        self._lent.discard(connection)
        self._idle.pop(connection, None)
        self.numbers.pop(connection, None)
        connection.terminate()

    async def _works(self, connection: Connection) -> bool:
        """For one that has long lain unused. If it does not, all such connections are dropped."""
        works = False
        try:
            with contextlib.suppress(*LOST), self._watched():
                await glance(connection, "SELECT 1", _ANSWER_S)
                works = connection in self._lent
        finally:
            if not works:
                self._drop(connection)
                for each, returned in list(self._idle.items()):
                    if time.monotonic() - returned >= self._servers.reuse_s:
                        self._drop(each)
        return works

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

    async def _dial(self, primary: Primary, *, is_needed: bool) -> None:
        """A failure spares those that work, or an overloaded server would have to accept them all again."""
        connection = None
        try:
            try:
                with self._watched():
                    share = self._first_share if is_needed else _GROWS_TO
                    connection = await self._dial_within(primary.node, share)
                    [started_at] = await glance(connection, _STARTED, _ANSWER_S)
            except BaseException:
                if connection:
                    connection.terminate()
                raise
            finally:
                self._dialling.discard(asyncio.current_task())
        except Exception as error:
            is_full = isinstance(error, Crowded | asyncpg.TooManyConnectionsError)
            if is_full or self._idle or self._lent:
                self._crowded_until = time.monotonic() + CROWDED_S
            if not (self._idle or self._lent or self._dialling):
                self._adopt(None, error)
            return
        self._lent.add(connection)
        if self._started_at not in ("", started_at):
            self._adopt(None)
            return
        self._started_at = started_at
        if not is_needed:
            self._crowded_until = 0.0
        self.numbers[connection] = self.newest = self.newest + 1
        self._pass_on(connection)

    @contextlib.contextmanager
    def _watched(self) -> Iterator[None]:
        alarm = asyncio.get_running_loop().call_later(_SLOW_S, self._suspect, loan := object())
        try:
            yield
        finally:
            alarm.cancel()
            self._overdue.discard(loan)
            if self.primary and not self._overdue:
                self._stop_search()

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
                    busy=self._is_in_use,
                )
            except Unfit as error:
                primary, self._unfit = None, error
            self._search = None
            self._adopt(primary)

        self._search = self._search or asyncio.create_task(search())

    def _is_in_use(self, node: str) -> bool:
        return self.primary is not None and node == self.primary.node

    def _stop_search(self) -> None:
        if self._search:
            self._search.cancel()
            self._search = None

    def _adopt(self, primary: Primary | None, reason: Exception | None = None) -> None:
        self._stop_search()
        for dialling in self._dialling:
            dialling.cancel()
        # Dropped, never cancelled: see `PostgresDatabase`.
        for connection in (*self._idle, *self._lent):
            self._drop(connection)
        for turn in self._waiting:
            turn.set_result(reason or ConnectionError("the primary has changed"))
        self._waiting, self._dialling, self._overdue = {}, set(), set()
        self.primary, self._started_at = primary, ""
        self._found.set()
        self._found.clear()
