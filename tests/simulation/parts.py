"""The real session logic, scorer and store, with lists in place of sockets."""

import functools
import sqlite3
import types
from collections.abc import Callable, Coroutine, Generator, Sequence
from dataclasses import dataclass, field
from typing import Any, Literal, TypeVar

from enbanc.coordinator.engine import Engine
from enbanc.coordinator.firms.panel import Panel
from enbanc.coordinator.sessions import OwnedSessions
from enbanc.decoding.arrays import F32, I32
from enbanc.domain.session import Transcript
from enbanc.domain.tokenizer import Tokenizer
from enbanc.models.base import Model
from enbanc.store import Append, Receipt, Store, Unavailable
from enbanc.store.database import Batch, Definition, Row, Statement, Value
from enbanc.store.schema import migrate
from enbanc.store.sqlite import executor
from enbanc.store.sqlite.database import _statements, definition, transact
from enbanc.store.tables.ledger import Lease
from enbanc.worker.cache import Caches
from enbanc.worker.passes import Pass
from enbanc.worker.pool import Pool
from enbanc.worker.scorer import Scorer
from tests.oracle.toys import Toy

_Result = TypeVar("_Result")


def at_once(call: Coroutine[Any, Any, _Result]) -> _Result:
    """The result of a call to a store that never waits."""
    try:
        call.send(None)
    except StopIteration as end:
        return end.value
    raise AssertionError("the call waited")


class Memory:
    """The store's own SQL, on a SQLite database in this process."""

    def __init__(self) -> None:
        self.connection = sqlite3.connect(":memory:", isolation_level=None, factory=executor.Connection)

    async def define(self, statements: Sequence[Definition], *, patience_s: float | None = None) -> None:
        for statement in statements:
            self.connection.execute(definition(statement))

    async def write(
        self, sql: str, *arguments: Value, batch: Batch | None = None, **_: bool
    ) -> Sequence[Row]:
        for statement, values, many in _statements(sql, arguments, batch):
            run = self.connection.executemany if many else self.connection.execute
            rows = run(statement, values).fetchall()
        return rows

    read = write

    async def transact(self, *statements: Statement, **_: object) -> list[Sequence[Row]] | None:
        async def ask(request: Sequence[Any]) -> list[list[Any]] | None:
            self.connection.execute("BEGIN")
            results = executor.perform(self.connection, request)
            self.connection.execute("ROLLBACK" if results is None else "COMMIT")
            return results

        return await transact(ask, statements)


class Reads:
    """Most moves write nothing, so an answer is kept until a row changes."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._ask = functools.lru_cache(16)(lambda _changes, read, *arguments: at_once(read(*arguments)))

    def leases(self) -> list[Lease]:
        return self._ask(self._store.database.connection.total_changes, self._store.ledger.leases)

    def transcript(self, session: str) -> Transcript:
        return self._ask(self._store.database.connection.total_changes, self._store.sessions.read, session)


Loss = Literal["request", "reply"] | None


@types.coroutine
def _next_move() -> Generator[None, None, None]:
    yield


class Distant:
    """The same database, as a coordinator's ledger reaches it. Each statement takes a move of its own."""

    def __init__(self, memory: Memory, on_write: Callable[[Batch, Sequence[Row]], None]) -> None:
        self._memory, self._on_write = memory, on_write
        self.loss: Loss = None
        """What becomes of the next write."""

    async def write(self, sql: str, *arguments: Value, batch: Batch, **_: bool) -> Sequence[Row]:
        loss, self.loss = self.loss, None
        rows: Sequence[Row] = []
        if loss != "request":
            self._on_write(batch, rows := await self._memory.write(sql, *arguments, batch=batch))
        if loss:
            await _next_move()
            raise Unavailable(f"the {loss} was lost")
        return rows

    async def read(self, sql: str, *arguments: Value, batch: Batch | None = None) -> Sequence[Row]:
        await _next_move()
        return await self._memory.read(sql, *arguments, batch=batch)


@functools.cache
def _migrated() -> bytes:
    database = Memory()
    at_once(migrate(database))
    return database.connection.serialize()


def empty_store() -> Store:
    database = Memory()
    database.connection.deserialize(_migrated())
    return Store(database)


class Letters(Tokenizer):
    """After three control tokens, each token is one letter."""

    opening, leading_space = (1,), False

    def __init__(self, model: Model) -> None:
        super().__init__(b"letters")
        self.vocabulary = model.vocabulary
        self.pieces = [b"", b"", b"", *(bytes([ord("a") + n]) for n in range(model.vocabulary.size - 3))]

    def _split(self, text: str) -> list[int]:
        return [self.pieces.index(letter.encode()) for letter in text]


class Server:
    """One of a firm's servers. It remembers, through crashes, every prefix that it really scored."""

    def __init__(self, firm: int, number: int, model: Model, cap: int) -> None:
        self.firm, self.number = firm, number
        self.scored: set[tuple[int, ...]] = set()

        def row(prefix: I32) -> F32:
            self.scored.add(tuple(prefix.tolist()))
            self.has_erred |= self.is_wrong
            return model.probabilities(0, prefix[:-1] if self.is_wrong and len(prefix) > 1 else prefix)

        self.model = Toy(model.fingerprint, model.vocabulary.size, row)
        self.pool: Pool | None = None
        self.restart(cap)

    def restart(self, cap: int) -> None:
        self.cap = cap
        self.is_wrong = self.has_erred = False
        """Whether it now gives the row of another prefix, and whether it has done so yet."""
        self.scorer = Scorer(
            max_entries=cap, audits=True, caches=Caches(pool=lambda _: self.pool), probed=True
        )
        self.running: Pass | None = None


@dataclass(eq=False)
class Coordinator:
    """One life of a coordinator process."""

    name: str
    panel: Panel
    sessions: OwnedSessions = field(default_factory=OwnedSessions)
    writing: bool = False

    @property
    def engine(self) -> Engine:
        return self.panel.engine


@dataclass(eq=False)
class Connection:
    """Each end learns on its own, and perhaps late, that a connection is dead."""

    id: int
    coordinator: Coordinator
    server: Server
    cap: int
    down: list[bytes] = field(default_factory=list)
    up: list[bytes] = field(default_factory=list)
    coordinator_open: bool = True
    server_open: bool = True
    tampered: bool = False


@dataclass(eq=False)
class Write:
    """A group commit on its way to the store, or its receipt on the way back. It outlives its sender."""

    coordinator: Coordinator
    appends: list[Append]
    loss: Loss
    call: Coroutine[Any, Any, Receipt] | None = None
    receipt: Receipt | None = None
