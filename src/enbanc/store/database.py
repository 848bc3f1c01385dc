"""What the store needs from a database: one SQL statement at a time, atomic and durable.

There are no open transactions, so a client that freezes holds no lock. Where one operation
changes several tables, a trigger in the schema does the rest.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple, Protocol

Value = str | int | float | bytes | None
Row = Sequence[Any]


class Batch(NamedTuple):
    """Rows that a statement can join with, as the table `{batch}`."""

    columns: str
    """Names and types, as in `id TEXT, epoch INTEGER`."""
    rows: Sequence[Sequence[Value]]


class Trigger(NamedTuple):
    """Statements that run, as part of the same write, after each row that meets a condition."""

    name: str
    after: str
    when: str
    body: str


class DropTrigger(NamedTuple):
    name: str


Definition = str | Trigger | DropTrigger
Migration = Sequence[Definition]


class Database(Protocol):
    """Statements use `$1` for arguments and `{name}` for the few words that differ by dialect.

    Every method returns only what is durable, and raises `Unavailable` when the outcome is unknown.
    """

    async def define(self, statements: Sequence[Definition], *, patience_s: float | None = None) -> None:
        """Changes the schema, completely or not at all. `patience_s` replaces the usual time limit."""

    async def read(self, sql: str, *arguments: Value, batch: Batch | None = None) -> Sequence[Row]: ...

    async def write(
        self, sql: str, *arguments: Value, batch: Batch | None = None, repeatable: bool = True
    ) -> Sequence[Row]:
        """Returns rows only if it changed some. A `repeatable` write may be sent again after a failover."""

    async def close(self) -> None: ...
