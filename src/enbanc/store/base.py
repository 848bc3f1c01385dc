"""The store's one interface, the same over SQLite and PostgreSQL.

Whatever a method returns is durable, unless it says otherwise. Any method but `ledger.append` may raise
`Unavailable`.
"""

from typing import Self

from enbanc.store.database import Database
from enbanc.store.lanes import HistoryLane, PollLane
from enbanc.store.tables.accounts import Accounts
from enbanc.store.tables.batches import Batches
from enbanc.store.tables.erasures import Erasures
from enbanc.store.tables.files import Files
from enbanc.store.tables.ledger import Ledger
from enbanc.store.tables.precedents import Precedents
from enbanc.store.tables.queue import Queue
from enbanc.store.tables.registry import Registry
from enbanc.store.tables.rosters import Rosters
from enbanc.store.tables.scopes import Scopes
from enbanc.store.tables.search import SearchIndex
from enbanc.store.tables.sessions import Sessions
from enbanc.store.tables.timings import Timings
from enbanc.store.tables.unstarted import Unstarted
from enbanc.store.tables.uptime import Uptime
from enbanc.store.tables.usage import Usage


class Polled:
    """The tables that nodes watch for changes. Their reads are as in `PollLane`."""

    def __init__(self, database: Database) -> None:
        lane = PollLane(database)
        self.rosters = Rosters(lane)
        self.sessions = Sessions(lane)
        self.precedents = Precedents(lane)
        self.registry = Registry(lane)


class Store:
    """The only truth. It belongs to the event loop that opened it, and calls may overlap freely."""

    def __init__(self, database: Database, history: Database | None = None) -> None:
        """`history` is a second set of connections to the same database."""
        self._history = database if history is None else HistoryLane(database, history)
        self.database = database
        self.accounts = Accounts(database)
        self.rosters = Rosters(database)
        self.sessions = Sessions(database)
        self.history = Sessions(self._history)
        """For reads that go through many sessions. Key checks, submits and commits never wait for these."""
        self.search = SearchIndex(self._history)
        self.files = Files(self._history)
        self.batches = Batches(self._history)
        self.usage = Usage(self._history)
        self.erasures = Erasures(self._history)
        self.ledger = Ledger(database, self.sessions)
        self.queue = Queue(database)
        self.precedents = Precedents(database)
        self.registry = Registry(database)
        self.scopes = Scopes(database)
        self.timings = Timings(database, self._history)
        self.unstarted = Unstarted(database)
        self.uptime = Uptime(database)
        self.polled = Polled(database)

    async def close(self) -> None:
        await self._history.close()
        await self.database.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()
