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


class Database(Protocol):
    """Statements use `$1` for arguments and `{name}` for the few words that differ by dialect.

    Both methods return only what is durable, and raise `Unavailable` when the outcome is unknown.
    """

    async def read(self, sql: str, *arguments: Value, batch: Batch | None = None) -> Sequence[Row]: ...

    async def write(self, sql: str, *arguments: Value, batch: Batch | None = None) -> Sequence[Row]: ...

    async def close(self) -> None: ...
