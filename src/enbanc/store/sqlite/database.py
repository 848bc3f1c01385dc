"""SQLite as a `Database`: one file that any number of processes on one machine share."""

import asyncio
import contextlib
import functools
import itertools
import os
import re
import socket
import sys
import zlib
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from pathlib import Path
from typing import Any

from enbanc.store.database import (
    EVEN_IF_LATE,
    Batch,
    Definition,
    DropTrigger,
    Only,
    Reader,
    Row,
    Statement,
    Step,
    Value,
)
from enbanc.store.errors import Damaged, StoreError, Unavailable
from enbanc.store.sqlite import executor
from enbanc.store.sqlite.executor import Reply

_READERS = 2
_TIMEOUT_S = 30
_WHOLE_FILE_S = 3600
_DIALECT = {
    "blob": "BLOB",
    "no_bytes": "x''",
    "serial": "INTEGER PRIMARY KEY AUTOINCREMENT",
    "is_batch_id": "= batch.id",
    "position": "instr",
    "checksum": "checksum_of",
    "checksum_in_7": "length",
    "generated": "VIRTUAL",
    "for_share": "",
    "for_update": "",
    "rewritten_often": "WITHOUT ROWID",
    "unsplit": "",
    "unix_time": "((julianday('now') - 2440587.5) * 86400)",
    "random_bytes": "randomblob(16)",
    "tables": "(SELECT name FROM sqlite_master WHERE type = 'table')",
    "columns": """(SELECT t.name || '.' || c.name AS name
        FROM sqlite_master AS t, pragma_table_info(t.name) AS c WHERE t.type = 'table')""",
    "triggers": "(SELECT name FROM sqlite_master WHERE type = 'trigger')",
    "indexes": "(SELECT name FROM sqlite_master WHERE type = 'index')",
    "number_sessions_after": """REPLACE INTO sqlite_sequence (rowid, name, seq)
        VALUES ((SELECT rowid FROM sqlite_sequence WHERE name = 'sessions'), 'sessions', $1)""",
}

Request = Sequence[executor.Statement]
Results = Sequence[Sequence[Any]] | None


class SqliteDatabase:
    def __init__(self, path: Path) -> None:
        path = path.resolve()  # Writers take turns by a file beside it, so all must use one name.
        try:
            path.parent.mkdir(parents=True, exist_ok=True)
        except OSError as error:
            raise StoreError(f"cannot create the folder of {path}: {error.strerror}") from error
        self._path = path
        self._writer = _Child(path, "write")
        self._readers = [_Child(path, "read") for _ in range(_READERS)]

    async def define(self, statements: Sequence[Step], *, patience_s: float | None = None) -> None:
        request = [executor.LARGE]
        for each in statements:
            if isinstance(each, Statement):
                request += _statements(each.sql, each.arguments, each.batch)
            else:
                request.append((definition(each), (), False))
        await self._writer.ask(request, patience_s or _TIMEOUT_S)

    async def read(self, sql: str, *arguments: Value, batch: Batch | None = None) -> Sequence[Row]:
        reader = min(self._readers, key=lambda child: len(child.waiting))
        return _last(await reader.ask(_statements(sql, arguments, batch)))

    async def reindex(self, table: str) -> None:
        """A blank end of a long row changes its last columns. Any other blank page is beyond this."""
        with contextlib.suppress(Damaged):
            await self.define([f"REINDEX {table}"], patience_s=_WHOLE_FILE_S)

    async def is_malformed(self) -> bool:
        """Reads every page and holds each index against its table, in a process of its own."""
        child = _Child(self._path, "read")
        try:
            return _last(await child.ask([("PRAGMA integrity_check(1)", (), False)], _WHOLE_FILE_S)) != [
                ("ok",)
            ]
        finally:
            await child.close()

    async def peek(self, sql: str, *arguments: Value, batch: Batch | None = None) -> Sequence[Row]:
        return await self.read(sql, *arguments, batch=batch)

    async def read_urgently(self, sql: str, *arguments: Value) -> Sequence[Row]:
        return await self.read(sql, *arguments)

    async def write(
        self,
        sql: str,
        *arguments: Value,
        batch: Batch | None = None,
        repeatable: bool = True,
        urgent: bool = False,
    ) -> Sequence[Row]:
        return _last(await self._writer.ask(_statements(sql, arguments, batch)))

    async def transact(
        self, *statements: Statement, lock: str | None = None, repeatable: bool = True
    ) -> list[Sequence[Row]] | None:
        """SQLite has one writer at a time, so no lock is needed."""
        return await transact(self._writer.ask, statements)

    async def close(self) -> None:
        for child in (*self._readers, self._writer):
            await child.close()


class _Snapshot:
    def __init__(self, child: "_Child") -> None:
        self._child = child
        self._has_met_damage = False
        """SQLite then refuses every write until the transaction ends, even to a batch's temporary table."""

    async def read(self, sql: str, *arguments: Value, batch: Batch | None = None) -> Sequence[Row]:
        same_moment = ("SELECT * FROM temp.moment", (), False)  # A process that was started again lacks it.
        if batch and self._has_met_damage:
            sql = sql.replace("{batch}", _inline(batch, len(arguments)))
            arguments, batch = (*arguments, *itertools.chain(*batch.rows)), None
        try:
            return _last(await self._child.ask([same_moment, *_statements(sql, arguments, batch)]))
        except Damaged:
            self._has_met_damage = True
            raise


def _inline(batch: Batch, arguments: int) -> str:
    """SQL for a batch whose values follow so many other arguments."""
    names, places = [each.split()[0] for each in batch.columns.split(",")], itertools.count(arguments + 1)
    rows = [[f"${next(places)}" for _ in names] for _ in batch.rows] or [["NULL"] * len(names)]
    columns = ", ".join(f"column{n} AS {name}" for n, name in enumerate(names, 1))
    values = ", ".join(f"({', '.join(row)})" for row in rows)
    return f"(SELECT {columns} FROM (VALUES {values}) LIMIT {len(batch.rows)}) AS batch"


@contextlib.asynccontextmanager
async def snapshot(path: Path) -> AsyncIterator[Reader]:
    """The file as it is now, whatever is written meanwhile."""
    child = _Child(path.resolve(), "snapshot")  # noqa: ASYNC240
    try:
        await child.ask([("CREATE TEMP TABLE moment (held)", (), False)])
        yield _Snapshot(child)
    finally:
        await child.close()


class _Child(asyncio.Protocol):
    """An executor process, started when needed, which answers requests in order."""

    def __init__(self, path: Path, role: str) -> None:
        self.waiting: deque[asyncio.Future[Reply]] = deque()
        self._path = path
        self._role = role
        self._received = bytearray()
        self._starting = asyncio.Lock()
        self._transport: asyncio.Transport | None = None
        self._process: asyncio.subprocess.Process | None = None
        self._closed = False

    async def ask(self, request: Request, patience_s: float = _TIMEOUT_S) -> Results:
        transport = self._transport or await self._start()
        if transport.is_closing():
            raise Unavailable(f"{self._path}: the SQLite process has ended")
        transport.write(executor.frame(request))
        reply = asyncio.get_running_loop().create_future()
        self.waiting.append(reply)
        try:
            async with asyncio.timeout(patience_s):
                outcome, content = await reply
        except TimeoutError:
            raise Unavailable(f"{self._path}: no answer in {patience_s:g} s") from None
        if outcome == "damaged":
            raise Damaged(f"{self._path}: {content}")
        if outcome != "rows":
            raise (Unavailable if outcome == "unavailable" else StoreError)(f"{self._path}: {content}")
        results: Results = content
        return results

    async def close(self) -> None:
        async with self._starting:
            self._closed = True
        if self._transport:
            self._transport.close()
        if self._process:
            await self._process.wait()

    def data_received(self, data: bytes) -> None:
        self._received += data
        for reply in executor.unframe(self._received):
            self._answer(reply)

    def connection_lost(self, exc: Exception | None) -> None:
        self._transport = None
        self._received.clear()
        while self.waiting:
            self._answer(("unavailable", "the SQLite process has ended"))

    def _answer(self, reply: Reply) -> None:
        if not (future := self.waiting.popleft()).done():
            future.set_result(reply)

    async def _start(self) -> asyncio.Transport:
        async with self._starting:
            if self._closed:
                raise StoreError("the store is closed")
            if self._transport is None:
                self._transport = await self._spawn()
            return self._transport

    async def _spawn(self) -> asyncio.Transport:
        ours, theirs = socket.socketpair()
        command = sys.executable, "-IS", executor.__file__, self._path, self._role
        try:
            with theirs:
                self._process = await asyncio.create_subprocess_exec(
                    *command,
                    stdin=theirs.fileno(),
                    stdout=theirs.fileno(),
                    start_new_session=True,
                    env=os.environ | {"SQLITE_TMPDIR": str(self._path.parent)},
                )
        except OSError as error:
            ours.close()
            raise Unavailable(f"cannot start a SQLite process: {error}") from error
        transport, _ = await asyncio.get_running_loop().create_unix_connection(lambda: self, sock=ours)
        return transport


async def transact(
    ask: Callable[[Request], Awaitable[Results]], statements: Sequence[Statement]
) -> list[Sequence[Row]] | None:
    """Sends the statements as one request."""
    request: list[executor.Statement] = []
    places = []
    for sql, arguments, batch, guard in statements:
        request += _statements(sql, arguments, batch) + [executor.GUARD] * guard
        places.append(len(request) - 1)
    results = await ask(request)
    return None if results is None else [results[place] for place in places]


def _last(results: Results) -> Sequence[Row]:
    return results[-1] if results else []


def _statements(sql: str, arguments: Sequence[Value], batch: Batch | None) -> list[executor.Statement]:
    late = [executor.LATE] * sql.endswith(EVEN_IF_LATE)
    if batch is None:
        return [*late, (_translate(sql), arguments, False)]
    table = f"batch_{zlib.crc32(batch.columns.encode())}"
    places = ", ".join("?" for _ in batch.columns.split(","))
    return [
        *late,
        (_translate(f"CREATE TEMP TABLE IF NOT EXISTS {table} ({batch.columns})"), (), False),
        (f"DELETE FROM {table}", (), False),
        (f"INSERT INTO {table} VALUES ({places})", batch.rows, True),
        (_translate(sql, f"{table} AS batch"), arguments, False),
    ]


@functools.lru_cache(256)
def _translate(sql: str, batch: str = "") -> str:
    sql = sql.replace("/*sqlite", "").replace("sqlite*/", "")
    # Python would refuse to pass a function a damaged text that is no longer UTF-8.
    sql = re.sub(r"(?<=\{checksum\}\()([\w.]+)", r"CAST(\1 AS BLOB)", sql)
    return sql.format(batch=batch, **_DIALECT).replace("$", "?")


def definition(statement: Definition) -> str:
    """A step of a migration in SQLite's dialect."""
    if isinstance(statement, Only):
        return definition(statement.step if statement.dialect == "sqlite" else "SELECT 1")
    if isinstance(statement, str):
        return _translate(statement)
    if isinstance(statement, DropTrigger):
        return f"DROP TRIGGER {statement.name}"
    name, after, when, body = statement
    return _translate(f"CREATE TRIGGER {name} AFTER {after} FOR EACH ROW WHEN {when} BEGIN {body} END")
