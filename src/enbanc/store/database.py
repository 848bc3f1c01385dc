"""What the store needs from a database: SQL statements, atomic and durable.

A caller never holds a transaction open: it hands over one statement, or all of a transaction's at once.
Where one statement changes several tables, a trigger in the schema does the rest.
"""

import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from typing import Any, Literal, NamedTuple, Protocol

Value = str | int | float | bytes | None
Row = Sequence[Any]


class Batch(NamedTuple):
    """Rows that a statement can join with, as the table `{batch}`."""

    columns: str
    """Names and types, as in `id TEXT, epoch INTEGER`."""
    rows: Sequence[Sequence[Value]]


class Statement(NamedTuple):
    """A part of a transaction."""

    sql: str
    arguments: Sequence[Value] = ()
    batch: Batch | None = None
    guard: bool = False
    """If it returns no row, the whole transaction is undone."""


EVEN_IF_LATE = "/* even if late */"
"""Ends the SQL of a write that only undoes or stops. It, with its whole transaction, is then still wanted
when it is held up until its node has gone."""


class Trigger(NamedTuple):
    """Statements that run, as part of the same write, after each row that meets a condition."""

    name: str
    after: str
    when: str
    body: str


class DropTrigger(NamedTuple):
    name: str


class Conversion(NamedTuple):
    """A step that SQL cannot work out. It reads the version before, and its writes take its place."""

    plan: Callable[["Reader"], Awaitable[Sequence[Statement]]]


class Only(NamedTuple):
    """A step that the other kind of database skips."""

    dialect: Literal["sqlite", "postgres"]
    step: str | Trigger


Definition = str | Trigger | DropTrigger | Only
Step = Definition | Statement
Migration = Sequence[Definition | Conversion]


class Reader(Protocol):
    async def read(self, sql: str, *arguments: Value, batch: Batch | None = None) -> Sequence[Row]: ...


class Database(Reader, Protocol):
    """Statements use `$1` for arguments and `{name}` for the few words that differ by dialect.

    All but `peek` return only what is durable, and raise `Unavailable` when the outcome is unknown.
    """

    async def define(self, statements: Sequence[Step], *, patience_s: float | None = None) -> None:
        """Changes the schema, completely or not at all. `patience_s` replaces the usual time limit."""

    async def reindex(self, table: str) -> None:
        """Rids the table's indexes of the entries of lost rows, while it is in use."""

    async def peek(self, sql: str, *arguments: Value, batch: Batch | None = None) -> Sequence[Row]:
        """As `read`, but it waits for no disk. So what it returns may yet be undone by a failover."""

    async def read_urgently(self, sql: str, *arguments: Value) -> Sequence[Row]:
        """As `read`, but it goes before other reads."""

    async def write(
        self,
        sql: str,
        *arguments: Value,
        batch: Batch | None = None,
        repeatable: bool = True,
        urgent: bool = False,
    ) -> Sequence[Row]:
        """Returns rows only if it changed some. A `repeatable` write may be sent again after a failover.

        An `urgent` one waits for no other statement's turn.
        """

    async def transact(
        self, *statements: Statement, lock: str | None = None, repeatable: bool = True
    ) -> list[Sequence[Row]] | None:
        """Runs all or none, and returns each one's rows, or None if a guard found no row.

        Transactions that name the same `lock` run one after another, and each sees all that the earlier
        ones wrote. On PostgreSQL a plain `write` does not wait for it. A `repeatable` transaction may be
        sent again after it has committed, so its guards may meet its own work.
        """

    async def close(self) -> None: ...


def on_sqlite(sql: str) -> str:
    """A part of a statement that is only a comment to PostgreSQL."""
    return f"/*sqlite {sql} sqlite*/"


def true_on_sqlite_if(condition: str) -> str:
    """A condition that is always false on PostgreSQL."""
    return f"({on_sqlite(f'{condition} OR')} FALSE)"


def rechecked(condition: str) -> str:
    """SQL that tests the row itself, and not only its index. Every read or write by key needs it.

    Once PostgreSQL has used a blank page again, the entries of its indexes point at other rows.
    In this form the second test leaves the planner's estimates as they were.
    """
    return f"{condition} AND (CASE WHEN {condition} THEN 1 END) IS NOT NULL"


def same(column: str, value: str) -> str:
    return rechecked(f"{column} = {value}")


@contextlib.asynccontextmanager
async def closing(database: Database) -> AsyncIterator[Database]:
    try:
        yield database
    finally:
        await database.close()
